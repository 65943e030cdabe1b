package aloof.rpc;

import com.google.common.net.HostAndPort;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ProxiedSocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** An HTTP CONNECT proxy, and the login for its Basic authentication if it needs one. */
public record HttpProxy(HostAndPort address, @Nullable String user, @Nullable String password) {
  /** The proxy resolves the target's name, which a machine behind one often can't. */
  ProxiedSocketAddress to(SocketAddress target) throws UnknownHostException {
    return HttpConnectProxiedSocketAddress.newBuilder()
        .setProxyAddress(
            new InetSocketAddress(InetAddress.getByName(address.getHost()), address.getPort()))
        .setTargetAddress((InetSocketAddress) target)
        .setUsername(user)
        .setPassword(password)
        .build();
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
