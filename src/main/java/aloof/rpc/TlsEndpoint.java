package aloof.rpc;

import aloof.model.Unavailable;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Message;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Receives calls over mutual TLS. A bank's node completes the handshake only with its own bank. A
 * coordinator also admits the banks' gateways, but only to streams.
 */
public final class TlsEndpoint implements Endpoint, Suspendable, AutoCloseable {
  private static final long CLOSE_MILLIS = 5000;

  private final Credentials credentials;
  private final Caller self;
  private final CopyId copy;
  private final String host;
  private final int port;
  private final Traffic traffic;
  private final TlsContext tls;
  private final Map<String, Served> methods = new ConcurrentHashMap<>();
  private final Set<Channel> sockets = ConcurrentHashMap.newKeySet();
  private final Cache<Caller, String> mismatches =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();
  private volatile @Nullable Channel listener;
  private volatile boolean closed;
  private volatile @Nullable Failure suspension;
  private volatile BiConsumer<Caller, Method<?, ?>> guard = (_, _) -> {};

  private record Peer(Caller caller, List<X509Certificate> chain) {}

  private sealed interface Served {
    Method<?, ?> method();
  }

  private record Single(
      Method<?, ?> method, List<Lane> lanes, BiFunction<Peer, byte[], Message> handler)
      implements Served {}

  private record Streaming(Method<?, ?> method, BiConsumer<Caller, Wire> acceptor)
      implements Served {}

  public TlsEndpoint(Credentials credentials, CopyId copy, String host, int port, Traffic traffic) {
    this.copy = copy;
    this.credentials = credentials;
    this.host = host;
    this.port = port;
    this.traffic = traffic;
    self = credentials.self();
    tls = new TlsContext(credentials, false, this::admits);
  }

  private boolean admits(Caller peer) {
    return peer.bank().equals(self.bank())
        || (self.role() == Role.COORDINATOR && peer.role() == Role.GATEWAY);
  }

  public void start() {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(Loops.SOCKETS)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    equip(socket);
                  }
                })
            .bind(new InetSocketAddress(host, port))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new Unavailable(
          "Can't listen on %s:%s: %s."
              .formatted(host, port, Throwables.getRootCause(bound.cause()).getMessage()),
          bound.cause());
    }
    listener = bound.channel();
  }

  private void equip(Channel socket) {
    Wire wire = new Reception(socket.eventLoop(), (on, hello) -> welcome(socket, on, hello)).wire;
    Connection.equip(socket, wire.meter, traffic, credentials);
    socket.pipeline().addLast(tls.toClient(socket, wire), wire);
    sockets.add(socket);
    var _ = socket.closeFuture().addListener(_ -> sockets.remove(socket));
    if (closed) {
      Connection.cut(socket);
    }
  }

  /** The peer closes a connection that is refused, once it has read why. */
  private void welcome(Channel socket, Wire wire, Hello hello) {
    List<X509Certificate> chain = Connection.chainOf(socket);
    Peer peer = new Peer(Subject.of(chain.getFirst()).caller(), chain);
    Optional<Failure> refusal = misdirection(hello.copy()).or(() -> mismatch(peer.caller(), hello));
    if (refusal.isPresent()) {
      wire.greet(refusal.get().toFrame(0));
    } else if (hello.purpose().equals(Hello.CALLS)) {
      serveCalls(wire, peer);
    } else if (hello.purpose().equals(Hello.RAFT)) {
      wire.moveTo(Loops.RAFT.next(), () -> serveCalls(wire, peer));
    } else if (methods.get(hello.purpose()) instanceof Streaming stream) {
      objection(peer, stream)
          .ifPresentOrElse(
              why -> wire.greet(why.toFrame(0)),
              () -> {
                open(wire);
                stream.acceptor().accept(peer.caller(), wire);
              });
    } else {
      wire.greet(unknown(hello.purpose()).toFrame(0));
    }
  }

  private static void open(Wire wire) {
    wire.greet(new Frame(Frame.Kind.WELCOME, 0));
    wire.open();
  }

  private void serveCalls(Wire wire, Peer peer) {
    wire.handTo(new Serving(wire, name -> judge(peer, name)));
    open(wire);
  }

  private Serving.Verdict judge(Peer peer, String name) {
    if (!(methods.get(name) instanceof Single single)) {
      return new Serving.Denied(unknown(name));
    }
    return objection(peer, single)
        .<Serving.Verdict>map(Serving.Denied::new)
        .orElseGet(
            () ->
                new Serving.Allowed(
                    name, single.lanes(), request -> single.handler().apply(peer, request)));
  }

  private static Failure unknown(String method) {
    return Failure.noAnswer("it doesn't serve " + method);
  }

  @Override
  public void suspend(String why) {
    suspension = Failure.unavailable(why);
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
    return ((InetSocketAddress) Objects.requireNonNull(listener).localAddress()).getPort();
  }

  @Override
  public <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
    register(
        new Single(
            method,
            Stream.generate(() -> new Lane(method.handling())).limit(Method.MOST_LANES).toList(),
            (peer, request) ->
                handler.apply(
                    passGuard(peer, method),
                    method.handling().inPlace()
                        ? Messages.parseInPlace(method.request(), request)
                        : Messages.parse(method.request(), request))));
  }

  /** Accepts streams. The acceptor gets each new link and returns the receiver of its messages. */
  public <Q extends Message, R extends Message> void accept(
      Method<Q, R> method, Function<Link<R>, Consumer<Q>> acceptor) {
    register(
        new Streaming(
            method,
            (caller, wire) -> {
              StreamLink<Q, R> link = new StreamLink<>(wire, caller, method.request());
              wire.handTo(link);
              link.acceptWith(acceptor);
            }));
  }

  /** Stops serving a method. Its callers then find it unavailable. */
  public void withdraw(Method<?, ?> method) {
    methods.remove(method.name());
  }

  private void register(Served served) {
    if (methods.putIfAbsent(served.method().name(), served) != null) {
      throw new IllegalStateException("Two methods are named " + served.method().name());
    }
  }

  /**
   * Not final, since the caller may find its own copy at its next address. It comes first, or a
   * drill's revocation would end a command of production's.
   */
  private Optional<Failure> misdirection(String meant) {
    if (meant.isEmpty() || meant.equals(copy.toString())) {
      return Optional.empty();
    }
    String site = self.bank().isEmpty() ? "the ledger" : self.bank();
    String option = self.bank().isEmpty() ? "--ledger" : "--bank " + self.bank();
    return Optional.of(
        Failure.unavailable(
            "%s belongs to the copy '%s' of %s, and the caller is set up for '%s'. Unless that is a drill, switch the caller's folder with aloof copy %s --use %s."
                .formatted(self.name(), copy, site, meant, option, copy)));
  }

  private Optional<Failure> mismatch(Caller caller, Hello hello) {
    if (Protocol.version(hello.purpose()).equals(hello.version())) {
      return Optional.empty();
    }
    String why = Protocol.mismatch(self.name(), caller.name(), hello);
    if (caller.role().serves()) {
      mismatches.put(caller, why);
    }
    return Optional.of(Failure.unavailable(why));
  }

  private Optional<Failure> objection(Peer peer, Served served) {
    credentials.see(peer.caller(), peer.chain());
    return distrust(peer)
        .or(() -> prohibition(peer.caller(), served))
        .or(() -> Optional.ofNullable(suspension));
  }

  /** A command gives up at once. A server tries again, as it may be getting a new certificate. */
  private Optional<Failure> distrust(Peer peer) {
    return peer.caller().role().serves()
        ? credentials.withdrawn(peer.chain()).map(Failure::unavailable)
        : credentials.refusal(peer.chain()).map(Failure::refused);
  }

  private Optional<Failure> prohibition(Caller caller, Served served) {
    Method<?, ?> method = served.method();
    boolean crossSite = !caller.bank().equals(self.bank());
    if (!method.callers().contains(caller.role()) || (crossSite && served instanceof Single)) {
      return Optional.of(
          Failure.refused(
              "%s, with the role %s, may not call %s on %s."
                  .formatted(caller.name(), caller.role(), method.name(), self.name())));
    }
    if (!method.admits(caller)) {
      return Optional.of(
          Failure.refused(
              "%s has a given-out key, and only the site's own folder may call %s."
                  .formatted(caller.name(), method.name())));
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    closed = true;
    Channel listening = listener;
    if (listening == null) {
      return;
    }
    var _ = listening.close().awaitUninterruptibly(CLOSE_MILLIS);
    for (Channel socket : List.copyOf(sockets)) {
      Connection.cut(socket);
      var _ = socket.closeFuture().awaitUninterruptibly(CLOSE_MILLIS);
    }
    // The port is free only after its loop's next turn.
    var _ =
        listening
            .eventLoop()
            .schedule(() -> {}, 1, TimeUnit.MILLISECONDS)
            .awaitUninterruptibly(CLOSE_MILLIS);
  }
}
