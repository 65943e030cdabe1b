package aloof.rpc;

import com.google.common.net.InetAddresses;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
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

  SslHandler toClient(Channel socket, Wire wire) {
    return watched(socket, current().newHandler(socket.alloc(), steps(wire)));
  }

  /** A server's first answer shows that it lives, and so waits behind no other's certificate. */
  private static Executor steps(Wire wire) {
    return step -> {
      wire.notePeer();
      if (wire.meter.bytes().sent() == 0) {
        step.run();
      } else {
        Loops.HANDSHAKES.execute(step);
      }
    };
  }

  /** Firewalls admit by the server's name. Netty sends it only if it has a dot. */
  SslHandler toServer(Channel socket, Wire wire, String host, int port) {
    SslHandler tls = current().newHandler(socket.alloc(), host, port, steps(wire));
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
    // An Outbox gathers its own batches, which are then encrypted in one piece.
    tls.setWrapDataSize(0);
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
