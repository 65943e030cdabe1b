package aloof.sim;

import aloof.gateway.ConsortiumClient;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.storage.catalog.BankCalls;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Calls between simulated processes, with delay, loss, duplication, reordering and partitions. */
public final class SimNetwork {
  private record Route(String from, String to) {}

  /** How long a connection may be silent before it is closed. */
  static final Duration SILENCE = Duration.ofSeconds(5);

  private static final Set<String> COMMANDS =
      Set.of(BankCalls.COMMAND.name(), ConsortiumClient.LEADER.name());

  /** The chance that a command's call fails, and its request arrives up to 90 s later. */
  double abandonChance;

  private final Simulation sim;
  private final Map<String, Port> ports = new HashMap<>();
  private final Set<Route> cuts = new HashSet<>();
  private final Set<String> isolated = new HashSet<>();
  private final List<Runnable> held = new ArrayList<>();
  private Predicate<CatalogCommand> holds = _ -> false;
  private Weather weather = Weather.CALM;

  public SimNetwork(Simulation sim) {
    this.sim = sim;
  }

  /** Connects a process, in place of any earlier one at the address. */
  public Port attach(SimProcess process, String address, Caller identity) {
    Port port = new Port(process, identity);
    ports.put(address, port);
    return port;
  }

  public void weather(Weather weather) {
    this.weather = weather;
  }

  Weather weather() {
    return weather;
  }

  /** Drops what one process sends to another. The way back stays open. */
  public void cut(String from, String to) {
    cuts.add(new Route(from, to));
  }

  /** Cuts the routes from some machines to others, and returns what mends just those. */
  Runnable cut(List<Host> senders, List<Host> receivers) {
    List<Route> added = new ArrayList<>();
    senders.forEach(from -> receivers.forEach(to -> added.add(new Route(from.name, to.name))));
    added.removeAll(cuts);
    cuts.addAll(added);
    return () -> added.forEach(cuts::remove);
  }

  /**
   * Keeps back such commands, whose calls fail, while a sender runs. Returns what delivers them.
   */
  Runnable holdBack(Predicate<CatalogCommand> which, Runnable sender) {
    holds = which;
    sender.run();
    holds = _ -> false;
    List<Runnable> late = List.copyOf(held);
    held.clear();
    sim.check(!late.isEmpty(), "No command was held back");
    return () -> late.forEach(Runnable::run);
  }

  public void isolate(String process) {
    isolated.add(process);
  }

  public void heal() {
    cuts.clear();
    isolated.clear();
  }

  boolean reaches(String from, String to) {
    return from.equals(to)
        || !(isolated.contains(from)
            || isolated.contains(to)
            || cuts.contains(new Route(from, to)));
  }

  /** Carries one message, to arrive once or twice, unless it returns false. */
  @CanIgnoreReturnValue
  boolean send(SimProcess from, SimProcess to, Runnable arrival) {
    if (from.crashed() || !reaches(from.name(), to.name()) || sim.chance(weather.loss())) {
      return false;
    }
    to.after(latency(), arrival);
    if (sim.chance(weather.duplication())) {
      sim.mark("message duplicated");
      to.after(latency(), arrival);
    }
    return true;
  }

  Duration latency() {
    return sim.chance(weather.lateness())
        ? sim.millis(0, (double) weather.maxLate().toMillis())
        : sim.millis(0.1, 1);
  }

  /** One process's side of the network. */
  public final class Port implements Network, Endpoint {
    private final SimProcess process;
    private final Caller identity;
    private final Map<String, BiFunction<Caller, Message, Message>> handlers = new HashMap<>();

    private final Set<Port> refusing = new HashSet<>();

    private Port(SimProcess process, Caller identity) {
      this.process = process;
      this.identity = identity;
    }

    @Override
    public <Q extends Message, R extends Message> void serve(
        Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
      var earlier =
          handlers.put(
              method.name(),
              (caller, request) -> handler.apply(caller, as(method.request(), request)));
      sim.check(earlier == null, "%s is served twice", method.name());
    }

    @Override
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      inspect(method.name() + " to " + address, request);
      Port server = ports.get(address);
      if (server == null) {
        return CompletableFuture.failedFuture(new Unavailable(address + " is unknown"));
      }
      return new Call<>(this, server, method, request, timeout).result;
    }

    @Override
    public boolean refuses(String address) {
      return refusing.contains(ports.get(address));
    }

    private <R extends Message> R handle(Caller caller, Method<?, R> method, Message request) {
      var handler = handlers.get(method.name());
      if (handler == null) {
        throw new Unavailable(process.name() + " does not serve " + method.name());
      }
      if (!method.admits(caller)
          || (!identity.bank().isEmpty() && !identity.bank().equals(caller.bank()))) {
        sim.mark("call not authorized");
        throw new Refusal(caller + " may not call " + method.name() + " at " + process.name());
      }
      try {
        R reply = as(method.reply(), handler.apply(caller, request));
        inspect(method.name() + " reply to " + caller.name(), reply);
        return reply;
      } catch (Refusal | Unavailable e) {
        sim.trace(process.name() + " " + method.name() + " threw " + e);
        throw e;
      }
    }

    private void inspect(String what, Message message) {
      sim.check(message.getSerializedSize() <= MAX_MESSAGE_BYTES, "%s is too large", what);
      sim.observe(process.name(), what, message);
    }
  }

  /** As on the real network, a call fails within seconds once its connection is lost or silent. */
  private final class Call<R extends Message> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final SimProcess client;
    private final SimProcess server;
    private final String title;
    private final long deadline;
    private boolean lost;

    Call(Port from, Port to, Method<?, R> method, Message request, Duration timeout) {
      client = from.process;
      server = to.process;
      title = method.name();
      deadline = sim.nanos() + timeout.toNanos();
      Supplier<CompletableFuture<R>> arrival =
          () -> server.fork(title, () -> to.handle(from.identity, method, request));
      Runnable lateArrival =
          () -> {
            sim.mark("abandoned request delivered");
            var _ = arrival.get();
          };
      if (request instanceof CatalogCommand command && holds.test(command)) {
        lost = true;
        held.add(() -> server.after(Duration.ZERO, lateArrival));
      } else if (abandonChance > 0 && COMMANDS.contains(title) && sim.chance(abandonChance)) {
        lost = true;
        server.after(sim.millis(0, 90_000), lateArrival);
      } else {
        lost =
            !send(
                client,
                server,
                () -> {
                  var _ = arrival.get().whenComplete(this::reply);
                });
      }
      // A dead process usually refuses the connection; a dead machine says nothing.
      boolean refused = server.crashed() && sim.chance(0.8);
      if (refused) {
        from.refusing.add(to);
      }
      watchAfter(refused ? latency() : SILENCE);
    }

    private void watchAfter(Duration wait) {
      client.after(Duration.ofNanos(Math.min(wait.toNanos(), deadline - sim.nanos())), this::watch);
    }

    private void watch() {
      if (result.isDone()) {
        return;
      }
      if (sim.nanos() >= deadline) {
        giveUp(title + " timed out at " + server.name());
      } else if (lost || !server.running() || !reaches(server.name(), client.name())) {
        giveUp(title + " lost its connection to " + server.name());
      } else {
        watchAfter(SILENCE);
      }
    }

    private void reply(R reply, Throwable thrown) {
      lost |= !send(server, client, () -> settle(reply, thrown));
    }

    private void settle(R reply, Throwable thrown) {
      if (thrown == null) {
        result.complete(reply);
      } else if (thrown instanceof Refusal) {
        result.completeExceptionally(new Refusal(thrown.getMessage()));
      } else {
        giveUp(String.valueOf(thrown.getMessage()));
      }
    }

    private void giveUp(String why) {
      result.completeExceptionally(new Unavailable(why));
    }
  }

  @SuppressWarnings("unchecked")
  private static <M extends Message> M as(M prototype, Message message) {
    return (M) prototype.getClass().cast(message);
  }
}
