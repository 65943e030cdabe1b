package aloof.rpc;

import com.google.common.net.InetAddresses;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSessionContext;

/**
 * Mutual TLS 1.3 with whichever key the credentials hold at the time. A new key gets a new context,
 * so that no session from before it can be resumed.
 */
final class TlsContext extends SslContext {
  private record Built(KeyChain own, SslContext context) {}

  private final Credentials credentials;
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
          GrpcSslContexts.configure(builder)
              .protocols("TLSv1.3")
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

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return current().newEngine(allocator);
  }

  /** Firewalls admit by the server's name. Netty sends it only if it has a dot. */
  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    SSLEngine engine = current().newEngine(allocator, host, port);
    if (!InetAddresses.isUriInetAddress(host)) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(host)));
      engine.setSSLParameters(parameters);
    }
    return engine;
  }

  @Override
  public boolean isClient() {
    return client;
  }

  @Override
  public List<String> cipherSuites() {
    return current().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's base class and gRPC still ask for it.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return current().applicationProtocolNegotiator();
  }

  @Override
  public SSLSessionContext sessionContext() {
    return current().sessionContext();
  }
}
