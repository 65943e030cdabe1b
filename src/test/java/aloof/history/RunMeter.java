package aloof.history;

import aloof.gateway.ConsortiumClient;
import aloof.model.Unavailable;
import aloof.proto.RunRecord;
import aloof.rpc.Method;
import aloof.rpc.Network;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Reads the relays around a run that has the network to itself, for {@link ByteRules}. */
final class RunMeter {
  /** Lets the last run's list reach the banks, and shows what idle coordinators send. */
  private static final long REST_MILLIS = 2000;

  private static final long SAMPLE_MILLIS = 2;

  private final FaultyCluster cluster;
  private final Session session;
  private final ConsortiumClient ledger;

  RunMeter(FaultyCluster cluster, Session session) {
    this.cluster = cluster;
    this.session = session;
    var folder = cluster.folder();
    ledger =
        new ConsortiumClient(
            new Direct(folder.operator()), folder.coordinators(), folder.scheduler());
  }

  /**
   * After a failover a client may go on asking through a follower. Its answers, with the list, then
   * pass between the coordinators, and are no bytes of the run.
   */
  private record Direct(Network network) implements Network {
    @Override
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      String name = ConsortiumClient.LEADER.name();
      var direct = new Method<>(name, method.request(), method.reply(), method.callers());
      return network.call(address, direct, request, timeout);
    }
  }

  void meter(String method) {
    session.insist("metering a run under one leader", () -> session.history.add(once(method)));
  }

  private Event.Metered once(String method) {
    String leader = ledger.overview().getLeader();
    Supplier<Event.Bytes> relays = () -> cluster.network.bytes(leader);
    Event.Bytes resting = relays.get();
    Waits.sleep(REST_MILLIS);
    Event.Bytes before = relays.get();
    var started = new AtomicReference<>(before);
    List<Event.Bytes> samples = new CopyOnWriteArrayList<>();
    var answered = new CompletableFuture<Void>();
    Thread.startVirtualThread(
        () -> {
          while (!answered.isDone()) {
            samples.add(relays.get());
            Waits.sleep(SAMPLE_MILLIS);
          }
        });
    Event.Ask ask;
    try {
      ask = new Runner(session, ledger).mustCommit(method, () -> started.set(relays.get()));
    } finally {
      answered.complete(null);
    }
    Event.Bytes atAnswer = relays.get();
    if (!ledger.overview().getLeader().equals(leader)) {
      throw new Unavailable("A failover loses counts.");
    }
    RunRecord run = ledger.runs(1).getFirst();
    Event.Bytes ending =
        samples.stream()
            .filter(sample -> sample.at() < run.getEndedAt())
            .reduce(before, (_, b) -> b);
    // The answer waits only a second for a slow bank's copy of the list.
    Waits.until(Waits.PATIENCE, () -> hasCopies(ending, relays.get(), ask.top()));
    Event.Bytes copied = relays.get();
    var after =
        new Event.Bytes(atAnswer.at(), copied.sent(), copied.received(), atAnswer.followers());
    return new Event.Metered(
        session.history.now(), ask.key(), resting, before, started.get(), ending, after);
  }

  private static boolean hasCopies(Event.Bytes ending, Event.Bytes now, int entries) {
    return now.received().entrySet().stream()
        .allMatch(
            bank ->
                bank.getValue() - ending.received().get(bank.getKey())
                    >= ByteRules.LEAST_BYTES_PER_ENTRY * entries);
  }
}
