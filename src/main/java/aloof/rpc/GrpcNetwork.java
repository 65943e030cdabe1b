package aloof.rpc;

import aloof.model.Unavailable;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls over gRPC and mutual TLS. The handshake confines {@link #call} to the holder's own side and
 * {@link #open} to coordinators, so a wrong or forged address can't lead data anywhere else.
 */
public final class GrpcNetwork implements Network, Suspendable, AutoCloseable {
  private static final String DNS_NAME =
      "(?i)(%1$s\\.)*(?=[a-z])%1$s".formatted("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");
  private static final long REDIAL_MILLIS = 250;
  private static final int CONNECT_TIMEOUT_MILLIS = 2500;

  private final Credentials credentials;
  private final CopyId copy;
  private final @Nullable CopyId ledgerCopy;
  private final @Nullable HttpProxy proxy;
  private final SslContext ownSide;
  private final Supplier<SslContext> coordinators;
  private final Map<String, String> routes;
  private final Traffic traffic;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Map<String, RefusalWatch> refusals = new ConcurrentHashMap<>();
  private final Set<Link<?>> links = ConcurrentHashMap.newKeySet();
  private final Future<?> redialer;
  private volatile Optional<String> suspension = Optional.empty();

  /**
   * Makes a network that connects only when it is used.
   *
   * @param copy the copy of its own site that calls are meant for
   * @param ledgerCopy the one that streams are meant for, or null for any
   * @param routes for some addresses, the relay that this process dials instead
   * @param proxy for streams to the coordinators only
   */
  public GrpcNetwork(
      Credentials credentials,
      CopyId copy,
      @Nullable CopyId ledgerCopy,
      Map<String, String> routes,
      @Nullable HttpProxy proxy,
      Traffic traffic) {
    this.credentials = credentials;
    this.copy = copy;
    this.ledgerCopy = ledgerCopy;
    this.proxy = proxy;
    String bank = credentials.self().bank();
    this.ownSide =
        new TlsContext(credentials, true, peer -> peer.bank().equals(bank) && peer.role().serves());
    this.coordinators =
        Suppliers.memoize(
            () -> new TlsContext(credentials, true, peer -> peer.role() == Role.COORDINATOR));
    this.routes = Map.copyOf(routes);
    this.traffic = traffic;
    this.redialer =
        Connection.LOOPS.scheduleWithFixedDelay(
            this::redial, REDIAL_MILLIS, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    Optional<String> refused =
        redialer.isCancelled() ? Optional.of("This process is stopping.") : suspension;
    if (refused.isPresent()) {
      return CompletableFuture.failedFuture(new Unavailable(refused.get()));
    }
    var call =
        newCall(
            channels.computeIfAbsent(
                address,
                _ -> dial(address, copy, ownSide, new Meter()).proxyDetector(_ -> null).build()),
            Protocol.descriptor(method, MethodType.UNARY),
            CallOptions.DEFAULT.withDeadlineAfter(timeout));
    CompletableFuture<R> reply = new CompletableFuture<>();
    ClientCalls.asyncUnaryCall(
        call,
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R message) {
            reply.complete(message);
          }

          @Override
          public void onError(Throwable error) {
            reply.completeExceptionally(Protocol.fromStatus(address, Status.fromThrowable(error)));
          }

          @Override
          public void onCompleted() {
            reply.completeExceptionally(new Unavailable(address + " sent no reply."));
          }
        });
    return reply;
  }

  @Override
  public boolean refuses(String address) {
    return refusalsAt(address).wasRefused();
  }

  /** Those that serve all of this process's sockets, as far as they have started. */
  public static List<Thread> socketThreads() {
    return List.copyOf(Connection.LOOP_THREADS);
  }

  @Override
  public long stalledNanos() {
    return Connection.CLOCK.stalledNanos();
  }

  private RefusalWatch refusalsAt(String address) {
    return refusals.computeIfAbsent(address, _ -> new RefusalWatch());
  }

  /** Opens a stream to a coordinator, without blocking. A failure shows as the link closing. */
  public <Q extends Message, R extends Message> Link<Q> open(
      String address, Method<Q, R> method, Consumer<R> receiver) {
    Meter meter = new Meter();
    StreamLink<Q> link = new StreamLink<>(null, meter);
    Optional<String> refused =
        suspension.or(() -> proxy == null ? Optional.empty() : proxy.admit());
    if (refused.isPresent()) {
      link.end(refused.get());
      return link;
    }
    ManagedChannel channel =
        dial(address, ledgerCopy, coordinators.get(), meter)
            .proxyDetector(target -> proxy == null ? null : proxy.to(target))
            .build();
    links.add(link);
    // Holding the link's lock keeps an early message's answer waiting until there is a way out.
    synchronized (link) {
      link.sendTo(
          ClientCalls.asyncBidiStreamingCall(
              newCall(
                  channel,
                  Protocol.descriptor(method, MethodType.BIDI_STREAMING),
                  CallOptions.DEFAULT),
              link.receiveWith(
                  message -> {
                    if (proxy != null) {
                      proxy.passed();
                    }
                    receiver.accept(message);
                  })));
    }
    var _ =
        link.closed()
            .thenRun(
                () -> {
                  links.remove(link);
                  channel.shutdown();
                  if (proxy != null) {
                    proxy.ended(link.closeReason());
                  }
                });
    return link;
  }

  /**
   * A call made inside a handler would otherwise be cancelled when that handler's own call ends.
   */
  private static <Q, R> ClientCall<Q, R> newCall(
      ManagedChannel channel, MethodDescriptor<Q, R> method, CallOptions options) {
    Context outer = Context.ROOT.attach();
    try {
      return channel.newCall(method, options);
    } finally {
      Context.ROOT.detach(outer);
    }
  }

  private NettyChannelBuilder dial(
      String address, @Nullable CopyId meant, SslContext tls, Meter meter) {
    HostAndPort target = HostAndPort.fromString(routes.getOrDefault(address, address));
    Metadata headers = new Metadata();
    headers.put(Protocol.VERSION_HEADER, Protocol.VERSION);
    if (meant != null) {
      headers.put(Protocol.COPY_HEADER, meant.toString());
    }
    return NettyChannelBuilder.forAddress(target.getHost(), target.getPort())
        .overrideAuthority(serverName(address))
        .sslContext(tls)
        // Left to gRPC, one thread can end up with most of the connections.
        .eventLoopGroup(Connection.LOOPS.next())
        .executor(Connection.CALLS)
        .offloadExecutor(Connection.CALLS)
        .channelFactory(
            () -> {
              NioSocketChannel socket = new NioSocketChannel();
              Connection.equip(socket, traffic, credentials);
              socket.pipeline().addFirst(meter, refusalsAt(address));
              return socket;
            })
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .disableRetry()
        .disableServiceConfigLookUp()
        // A night would otherwise begin with a handshake between every two nodes of a bank.
        .idleTimeout(2, TimeUnit.DAYS)
        .flowControlWindow(Connection.WINDOW_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /** Peers are known by their certificates, so any name will do for a host that TLS can't name. */
  private static String serverName(String address) {
    String host = HostAndPort.fromString(address).getHost();
    return InetAddresses.isInetAddress(host)
        ? InetAddresses.toUriString(InetAddresses.forString(host))
        : host.matches(DNS_NAME) ? host : "aloof";
  }

  /**
   * Calls to a peer that is down fail at once, and gRPC would wait up to two minutes before trying
   * it again. This cuts the wait short.
   */
  private void redial() {
    for (ManagedChannel channel : channels.values()) {
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        channel.resetConnectBackoff();
      }
    }
  }

  @Override
  public void suspend(String why) {
    suspension = Optional.of(why);
    links.forEach(Link::close);
  }

  @Override
  public void resume() {
    suspension = Optional.empty();
  }

  @Override
  public void close() {
    redialer.cancel(false);
    links.forEach(Link::close);
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
