package aloof.rpc;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try to give a wire its socket. A failure closes the wire.
 *
 * @param address the peer's own, which TLS names
 * @param target where it is reached, which may be a relay
 * @param refused is told whether the host refused the connection
 */
record Dial(
    String address,
    HostAndPort target,
    @Nullable HttpProxy proxy,
    TlsContext tls,
    Traffic traffic,
    Hello hello,
    Consumer<Boolean> refused) {
  private static final String DNS_NAME =
      "(?i)(%1$s\\.)*(?=[a-z])%1$s".formatted("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");
  private static final int CONNECT_TIMEOUT_MILLIS = 2500;

  /** Looking up a name may block. */
  private static final Workers LOOKUPS = new Workers();

  /** Returns at once. */
  void start(Wire wire) {
    HostAndPort next = proxy == null ? target : proxy.address();
    LOOKUPS.execute(
        () -> {
          try {
            List<InetAddress> hosts = List.of(InetAddress.getAllByName(next.getHost()));
            wire.loop().execute(() -> connect(wire, hosts, next.getPort(), true));
          } catch (UnknownHostException e) {
            wire.loop().execute(() -> fail(wire, e, false));
          }
        });
  }

  /** Tries a name's addresses in turn. */
  private void connect(Wire wire, List<InetAddress> hosts, int port, boolean allRefused) {
    InetSocketAddress next = new InetSocketAddress(hosts.getFirst(), port);
    ChannelFuture connected =
        new Bootstrap()
            .group(wire.loop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .disableResolver()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    Connection.equip(socket, wire.meter, traffic, tls.credentials);
                    if (proxy != null) {
                      socket.pipeline().addLast(proxy.handler(next));
                    }
                  }
                })
            // The proxy resolves the target's name, which a machine behind one often can't.
            .connect(
                proxy == null
                    ? next
                    : InetSocketAddress.createUnresolved(target.getHost(), target.getPort()));
    var _ =
        connected.addListener(
            _ -> {
              Throwable cause = connected.cause();
              if (cause == null) {
                greet(wire, connected.channel());
              } else if (hosts.size() > 1) {
                connect(wire, hosts.subList(1, hosts.size()), port, allRefused && isRefusal(cause));
              } else {
                fail(wire, cause, allRefused && isRefusal(cause));
              }
            });
  }

  private void greet(Wire wire, Channel socket) {
    refused.accept(false);
    if (wire.isClosed()) {
      Connection.cut(socket);
      return;
    }
    try {
      socket.pipeline().addLast(tls.toServer(socket, wire, serverName(), target.getPort()), wire);
      wire.greet(hello.toFrame());
    } catch (RuntimeException e) {
      Connection.cut(socket);
      wire.close(Failure.ofSocket(e));
    }
  }

  private void fail(Wire wire, Throwable cause, boolean wasRefused) {
    refused.accept(wasRefused);
    wire.close(Failure.ofSocket(cause));
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
  }

  /** Peers are known by their certificates, so any name will do for a host that TLS can't name. */
  private String serverName() {
    String host = HostAndPort.fromString(address).getHost();
    return InetAddresses.isInetAddress(host) || host.matches(DNS_NAME) ? host : "aloof";
  }
}
