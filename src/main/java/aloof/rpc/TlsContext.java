package aloof.rpc;

import com.google.common.net.InetAddresses;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * Mutual TLS 1.3 with whichever key the credentials hold at the time. A new key gets a new context,
 * so that no session from before it can be resumed.
 */
final class TlsContext {
  private record Built(KeyChain own, SslContext context) {}

  final Credentials credentials;
  private final boolean client;
  private final Predicate<Caller> admitted;
  private Built built;

  TlsContext(Credentials credentials, boolean client, Predicate<Caller> admitted) {
    this.credentials = credentials;
    this.client = client;
    this.admitted = admitted;
    built = build(credentials.own());
  }

  private Built build(KeyChain own) {
    SslContextBuilder builder =
        client
            ? SslContextBuilder.forClient().keyManager(own.key(), own.chain())
            : SslContextBuilder.forServer(own.key(), own.chain()).clientAuth(ClientAuth.REQUIRE);
    try {
      return new Built(
          own,
          builder
              .protocols("TLSv1.3")
              .endpointIdentificationAlgorithm(null)
              .trustManager(credentials.trustManager(admitted))
              .build());
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized SslContext current() {
    if (!built.own().equals(credentials.own())) {
      built = build(credentials.own());
    }
    return built.context();
  }

  /** Its first answer shows that this process lives, and so waits behind no other's certificate. */
  SslHandler toClient(Channel socket, Meter meter) {
    return watched(
        socket,
        current()
            .newHandler(
                socket.alloc(),
                task -> {
                  if (meter.bytes().sent() == 0) {
                    task.run();
                  } else {
                    Loops.HANDSHAKES.execute(task);
                  }
                }));
  }

  /** Firewalls admit by the server's name. Netty sends it only if it has a dot. */
  SslHandler toServer(Channel socket, String host, int port) {
    SslHandler tls = current().newHandler(socket.alloc(), host, port, Loops.HANDSHAKES);
    if (!InetAddresses.isInetAddress(host)) {
      SSLParameters parameters = tls.engine().getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(host)));
      tls.engine().setSSLParameters(parameters);
    }
    return watched(socket, tls);
  }

  private static SslHandler watched(Channel socket, SslHandler tls) {
    // SilenceWatch ends a handshake that hangs, and not by the clock.
    tls.setHandshakeTimeoutMillis(0);
    var _ =
        tls.handshakeFuture()
            .addListener(
                done -> {
                  if (done.isSuccess()) {
                    Connection.identify(socket);
                  }
                });
    return tls;
  }
}
