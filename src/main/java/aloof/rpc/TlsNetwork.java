package aloof.rpc;

import aloof.model.Unavailable;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls over mutual TLS. The handshake confines {@link #call} to the holder's own side and {@link
 * #open} to coordinators, so a wrong or forged address can't lead data anywhere else.
 */
public final class TlsNetwork implements Network, Suspendable, AutoCloseable {
  private static final String STOPPING = "This process is stopping.";

  /** A peer has one connection for Raft, and one for all other calls. */
  private record Destination(String address, boolean raft) {}

  private final CopyId copy;
  private final @Nullable CopyId ledgerCopy;
  private final @Nullable HttpProxy proxy;
  private final TlsContext ownSide;
  private final Supplier<TlsContext> coordinators;
  private final Map<String, String> relays;
  private final Traffic traffic;
  private final Map<Destination, Route> routes = new ConcurrentHashMap<>();
  private final Set<String> refusing = ConcurrentHashMap.newKeySet();
  private final Set<Link<?>> links = ConcurrentHashMap.newKeySet();
  private volatile Optional<String> suspension = Optional.empty();
  private volatile boolean closed;

  /**
   * Makes a network that connects only when it is used.
   *
   * @param copy the copy of its own site that calls are meant for
   * @param ledgerCopy the one that streams are meant for, or null for any
   * @param relays for some addresses, the relay that this process dials instead
   * @param proxy for streams to the coordinators only
   */
  public TlsNetwork(
      Credentials credentials,
      CopyId copy,
      @Nullable CopyId ledgerCopy,
      Map<String, String> relays,
      @Nullable HttpProxy proxy,
      Traffic traffic) {
    this.copy = copy;
    this.ledgerCopy = ledgerCopy;
    this.proxy = proxy;
    String bank = credentials.self().bank();
    this.ownSide =
        new TlsContext(credentials, true, peer -> peer.bank().equals(bank) && peer.role().serves());
    this.coordinators =
        Suppliers.memoize(
            () -> new TlsContext(credentials, true, peer -> peer.role() == Role.COORDINATOR));
    this.relays = Map.copyOf(relays);
    this.traffic = traffic;
  }

  @Override
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    Optional<String> refused = closed ? Optional.of(STOPPING) : suspension;
    if (refused.isPresent()) {
      return CompletableFuture.failedFuture(new Unavailable(refused.get()));
    }
    try {
      var call = new Calling.Call<>(address, method, request, timeout);
      send(new Destination(address, method.handling().raft()), call);
      return call.reply;
    } catch (Unavailable tooLarge) {
      return CompletableFuture.failedFuture(tooLarge);
    }
  }

  private void send(Destination to, Calling.Call<?> call) {
    Route route = routes.computeIfAbsent(to, this::newRoute);
    route.loop.execute(
        () -> {
          if (closed) {
            call.fail(Failure.unavailable(STOPPING));
          } else if (route.hasEnded()) {
            send(to, call);
          } else {
            route.send(call);
          }
        });
  }

  private Route newRoute(Destination to) {
    Hello hello = new Hello(copy.toString(), to.raft() ? Hello.RAFT : Hello.CALLS);
    return new Route(
        (to.raft() ? Loops.RAFT : Loops.SOCKETS).next(),
        dial(to.address(), null, ownSide, hello)::start,
        route -> {
          routes.remove(to, route);
          if (!routes.containsKey(new Destination(to.address(), !to.raft()))) {
            refusing.remove(to.address());
          }
        });
  }

  private Dial dial(String address, @Nullable HttpProxy through, TlsContext tls, Hello hello) {
    HostAndPort target = HostAndPort.fromString(relays.getOrDefault(address, address));
    return new Dial(
        address,
        HostAndPort.fromParts(target.getHost(), target.getPort()),
        through,
        tls,
        traffic,
        hello,
        refused -> {
          var _ = refused ? refusing.add(address) : refusing.remove(address);
        });
  }

  /** Those that serve all of this process's sockets, as far as they have started. */
  public static List<Thread> socketThreads() {
    return List.copyOf(Loops.SOCKET_THREADS);
  }

  @Override
  public boolean refuses(String address) {
    return refusing.contains(address);
  }

  @Override
  public long stalledNanos() {
    return Loops.CLOCK.stalledNanos();
  }

  /** Opens a stream to a coordinator, without blocking. A failure shows as the link closing. */
  public <Q extends Message, R extends Message> Link<Q> open(
      String address, Method<Q, R> method, Consumer<R> receiver) {
    StreamLink<R, Q> link =
        new StreamLink<>(
            Loops.SOCKETS.next(),
            method.reply(),
            message -> {
              if (proxy != null) {
                proxy.passed();
              }
              receiver.accept(message);
            });
    Optional<String> refused =
        suspension.or(() -> proxy == null ? Optional.empty() : proxy.admit());
    if (refused.isPresent()) {
      link.end(refused.get());
      return link;
    }
    Hello hello = new Hello(ledgerCopy == null ? "" : ledgerCopy.toString(), method.name());
    Dial dial = dial(address, proxy, coordinators.get(), hello);
    links.add(link);
    var _ =
        link.closed()
            .thenRun(
                () -> {
                  links.remove(link);
                  if (proxy != null) {
                    proxy.ended(link.closeReason());
                  }
                });
    dial.start(link.wire);
    return link;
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
    closed = true;
    links.forEach(Link::close);
    for (Route route : routes.values()) {
      route.loop.execute(() -> route.close(Failure.unavailable(STOPPING)));
    }
  }
}
