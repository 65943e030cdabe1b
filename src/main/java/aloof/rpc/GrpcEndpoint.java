package aloof.rpc;

import aloof.model.Unavailable;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Message;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Receives calls over gRPC and mutual TLS. A bank's node completes the handshake only with its own
 * bank. A coordinator also admits the banks' gateways, but only to streams.
 */
public final class GrpcEndpoint implements Endpoint, Suspendable, AutoCloseable {
  private final Credentials credentials;
  private final Caller self;
  private final CopyId copy;
  private final String address;
  private final Server server;
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private final Map<SocketAddress, Meter> meters = new ConcurrentHashMap<>();
  private final Set<Channel> sockets = ConcurrentHashMap.newKeySet();
  private final Cache<Caller, String> mismatches =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();
  private volatile @Nullable Status suspension;
  private volatile BiConsumer<Caller, Method<?, ?>> guard = (_, _) -> {};

  private record Peer(Caller caller, List<X509Certificate> chain, SocketAddress address) {}

  public GrpcEndpoint(
      Credentials credentials, CopyId copy, String host, int port, Traffic traffic) {
    this.copy = copy;
    this.credentials = credentials;
    self = credentials.self();
    address = host + ":" + port;
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(host, port))
            .sslContext(new TlsContext(credentials, false, this::admits))
            .bossEventLoopGroup(Connection.LOOPS)
            .workerEventLoopGroup(Connection.LOOPS)
            // Left to gRPC, a call would go to another thread and back three or four times.
            .directExecutor()
            .callExecutor(GrpcEndpoint::executorOf)
            .channelFactory(() -> listener(traffic))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .flowControlWindow(Connection.WINDOW_BYTES)
            .maxInboundMessageSize(Network.MAX_MESSAGE_BYTES)
            .fallbackHandlerRegistry(
                new HandlerRegistry() {
                  @Override
                  public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
                      String path, @Nullable String authority) {
                    return methods.get(path);
                  }
                })
            .build();
  }

  /** None for a single call, whose handler alone leaves the socket's thread. */
  private static <Q, R> @Nullable Executor executorOf(ServerCall<Q, R> call, Metadata headers) {
    return call.getMethodDescriptor().getType() == MethodType.UNARY ? null : Connection.CALLS;
  }

  private boolean admits(Caller peer) {
    return peer.bank().equals(self.bank())
        || (self.role() == Role.COORDINATOR && peer.role() == Role.GATEWAY);
  }

  private NioServerSocketChannel listener(Traffic traffic) {
    NioServerSocketChannel listener = new NioServerSocketChannel();
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted)
                  throws Exception {
                Channel socket = (Channel) accepted;
                SocketAddress remote = socket.remoteAddress();
                Meter meter = Connection.equip(socket, traffic, credentials);
                meters.put(remote, meter);
                var _ = socket.closeFuture().addListener(_ -> meters.remove(remote, meter));
                super.channelRead(context, accepted);
                sockets.add(socket);
                var _ = socket.closeFuture().addListener(_ -> sockets.remove(socket));
              }
            });
    return listener;
  }

  public void start() {
    try {
      server.start();
    } catch (IOException e) {
      throw new Unavailable(
          "Can't listen on " + address + ": " + Throwables.getRootCause(e).getMessage() + ".", e);
    }
  }

  @Override
  public void suspend(String why) {
    suspension = Status.ABORTED.withDescription(why);
    sockets.forEach(Connection::cut);
  }

  @Override
  public void resume() {
    suspension = null;
  }

  /**
   * Puts a check before the handler of each single call. It may wait for revocations, since the
   * caller's key is checked again after it.
   */
  public void guard(BiConsumer<Caller, Method<?, ?>> check) {
    guard = check;
  }

  private Caller passGuard(Peer peer, Method<?, ?> method) {
    guard.accept(peer.caller(), method);
    Optional<String> withdrawn = credentials.withdrawn(peer.chain());
    if (withdrawn.isPresent()) {
      throw new Unavailable(withdrawn.get());
    }
    return peer.caller();
  }

  /** The servers of another release that have just called, and what each was told. */
  public Map<Caller, String> mismatches() {
    return Map.copyOf(mismatches.asMap());
  }

  public int port() {
    return server.getPort();
  }

  @Override
  public <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
    register(
        method,
        MethodType.UNARY,
        peer ->
            ServerCalls.asyncUnaryCall(
                (request, reply) -> {
                  ignoreCancellation(reply);
                  Connection.CALLS.execute(
                      () ->
                          answer(
                              method,
                              () -> handler.apply(passGuard(peer, method), request),
                              reply));
                }));
  }

  /** An Error too must end the call, or its caller would wait for the deadline. */
  private static <R extends Message> void answer(
      Method<?, R> method, Supplier<R> handler, StreamObserver<R> reply) {
    try {
      reply.onNext(handler.get());
      reply.onCompleted();
    } catch (RuntimeException | Error e) {
      reply.onError(Protocol.toStatus(method.name(), e).asException());
    }
  }

  /** Accepts streams. The acceptor gets each new link and returns the receiver of its messages. */
  public <Q extends Message, R extends Message> void accept(
      Method<Q, R> method, Function<Link<R>, Consumer<Q>> acceptor) {
    register(
        method,
        MethodType.BIDI_STREAMING,
        peer ->
            ServerCalls.asyncBidiStreamingCall(
                outbound -> {
                  ignoreCancellation(outbound);
                  // The socket may have closed already, and then so will the link.
                  var link =
                      new StreamLink<R>(
                          peer.caller(), meters.getOrDefault(peer.address(), new Meter()));
                  link.sendTo(outbound);
                  return link.receiveWith(acceptor.apply(link));
                }));
  }

  /** Stops serving a method. Its callers then find it unavailable. */
  public void withdraw(Method<?, ?> method) {
    methods.remove(Protocol.path(method));
  }

  /** Without a cancel handler, gRPC throws at whoever writes to a caller that has left. */
  private static void ignoreCancellation(StreamObserver<?> observer) {
    ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(() -> {});
  }

  private <Q extends Message, R extends Message> void register(
      Method<Q, R> method, MethodType type, Function<Peer, ServerCallHandler<Q, R>> handlers) {
    ServerCallHandler<Q, R> guarded =
        (call, headers) -> {
          var transport = call.getAttributes();
          List<X509Certificate> chain =
              Credentials.chainOf(
                  Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
          Caller caller = Subject.of(chain.getFirst()).caller();
          credentials.see(chain);
          Status verdict =
              misdirection(headers)
                  .or(() -> distrust(caller, chain))
                  .orElseGet(() -> admit(method, type, caller, headers));
          if (!verdict.isOk()) {
            call.close(verdict, new Metadata());
            return new ServerCall.Listener<>() {};
          }
          var remote = Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
          return handlers.apply(new Peer(caller, chain, remote)).startCall(call, headers);
        };
    var definition = ServerMethodDefinition.create(Protocol.descriptor(method, type), guarded);
    if (methods.putIfAbsent(Protocol.path(method), definition) != null) {
      throw new IllegalStateException("Two methods are named " + method.name());
    }
  }

  /**
   * Not final, since the caller may find its own copy at its next address. It comes first, or a
   * drill's revocation would end a command of production's.
   */
  private Optional<Status> misdirection(Metadata headers) {
    String meant = headers.get(Protocol.COPY_HEADER);
    if (meant == null || meant.equals(copy.toString())) {
      return Optional.empty();
    }
    String site = self.bank().isEmpty() ? "the ledger" : self.bank();
    String option = self.bank().isEmpty() ? "--ledger" : "--bank " + self.bank();
    return Optional.of(
        Status.ABORTED.withDescription(
            "%s belongs to the copy '%s' of %s, and the caller is set up for '%s'. Unless that is a drill, switch the caller's folder with aloof copy %s --use %s."
                .formatted(self.name(), copy, site, meant, option, copy)));
  }

  /** A command gives up at once. A server tries again, as it may be getting a new certificate. */
  private Optional<Status> distrust(Caller caller, List<X509Certificate> chain) {
    return caller.role().serves()
        ? credentials.withdrawn(chain).map(Status.ABORTED::withDescription)
        : credentials.refusal(chain).map(Status.PERMISSION_DENIED::withDescription);
  }

  private Status admit(Method<?, ?> method, MethodType type, Caller caller, Metadata headers) {
    String version = headers.get(Protocol.VERSION_HEADER);
    if (!Protocol.VERSION.equals(version)) {
      String why = Protocol.mismatch(self.name(), caller.name(), version);
      if (caller.role().serves()) {
        mismatches.put(caller, why);
      }
      return Status.ABORTED.withDescription(why);
    }
    boolean crossSite = !caller.bank().equals(self.bank());
    if (!method.callers().contains(caller.role()) || (crossSite && type == MethodType.UNARY)) {
      return Status.PERMISSION_DENIED.withDescription(
          "%s, with the role %s, may not call %s on %s."
              .formatted(caller.name(), caller.role(), method.name(), self.name()));
    }
    if (!method.admits(caller)) {
      return Status.PERMISSION_DENIED.withDescription(
          "%s has a given-out key, and only the site's own folder may call %s."
              .formatted(caller.name(), method.name()));
    }
    return Objects.requireNonNullElse(suspension, Status.OK);
  }

  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
