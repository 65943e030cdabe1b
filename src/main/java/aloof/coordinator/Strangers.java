package aloof.coordinator;

import aloof.model.Unavailable;
import aloof.proto.CopyPart;
import aloof.proto.CopyQuery;
import aloof.proto.FromBank;
import aloof.proto.ToBank;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The banks that hold the history of another ledger, as all do once the coordinators have been
 * emptied. They get no link, but the operator can have their copies read, to rebuild the ledger.
 */
public final class Strangers {
  /** Served by the leader, which the bank dials within seconds. */
  public static final Method<CopyQuery, CopyPart> READ_COPY =
      new Method<>(
          "coordinator.ReadCopy",
          CopyQuery.getDefaultInstance(),
          CopyPart.getDefaultInstance(),
          Set.of(Role.BACKUP));

  static final String REFUSAL =
      "It holds the history of another ledger. If the coordinators were emptied, the operator runs aloof restore --ledger, with --from-banks or --from a backup.";

  /** Longer than a refused bank takes to dial again. */
  private static final Duration DIAL_WAIT = Duration.ofSeconds(4);

  private static final Duration INTEREST = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Signal arrived;
  private final Map<String, Long> dialedAt = new ConcurrentSkipListMap<>();

  /** Every try that is kept open, since its gateway doesn't dial again meanwhile. */
  private final List<BankSession.Session> held = new CopyOnWriteArrayList<>();

  /** The highest revision in a bank's hellos. Only its live copy has been sent the last ones. */
  private final Map<String, Long> furthest = new ConcurrentHashMap<>();

  private volatile long askedAt;

  Strangers(Scheduler scheduler) {
    this.scheduler = scheduler;
    arrived = new Signal(scheduler);
    askedAt = scheduler.nanos() - INTEREST.toNanos();
  }

  private boolean isRecent(long nanos) {
    return scheduler.nanos() - nanos < INTEREST.toNanos();
  }

  /** Why each bank that has just dialed was refused. */
  public Map<String, String> refusals() {
    return Maps.transformValues(Maps.filterValues(dialedAt, this::isRecent), _ -> REFUSAL);
  }

  /** Keeps a stranger's try open for as long as copies are being read. */
  void hold(String bank, BankSession.Session session, LeaderTerm lead) {
    dialedAt.put(bank, scheduler.nanos());
    if (isRecent(askedAt) && !session.hello.getWaiting() && !session.hello.getShutOut()) {
      furthest.merge(bank, session.hello.getRevision(), Math::max);
      held.add(session);
      arrived.fire();
      while (isRecent(askedAt) && session.isOpen() && lead.holds()) {
        scheduler.sleep(LeaderTerm.RETRY);
      }
      held.remove(session);
      session.calls.fail(bank + " has hung up.");
      // The ledger may have been restored meanwhile, so it is judged at its next hello.
      throw new Unavailable(bank + " is to dial again.");
    }
  }

  /** A deposed gateway may have dialed after its successor. */
  private Optional<BankSession.Session> best(String bank) {
    long revision = furthest.getOrDefault(bank, 0L);
    return held.stream()
        .filter(session -> session.isOpen() && session.link.peer().bank().equals(bank))
        .filter(session -> session.hello.getRevision() >= revision)
        .max(Comparator.comparingLong(session -> session.hello.getTerm()));
  }

  void forget(String bank) {
    dialedAt.remove(bank);
  }

  CopyPart read(CopyQuery query) {
    if (!isRecent(askedAt)) {
      // Old machines of a bank may dial before its live ones.
      furthest.clear();
      askedAt = scheduler.nanos();
      scheduler.sleep(DIAL_WAIT);
    }
    askedAt = scheduler.nanos();
    arrived.until(() -> best(query.getBank()).isPresent(), DIAL_WAIT);
    BankSession.Session session = best(query.getBank()).orElse(null);
    if (session == null) {
      return CopyPart.getDefaultInstance();
    }
    FromBank answer =
        scheduler.join(session.call(ToBank.newBuilder().setReadCopy(query.getAfter())));
    return CopyPart.newBuilder().setHello(session.hello).setPage(answer.getCopy()).build();
  }
}
