package aloof.solve.local;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Question;
import aloof.solve.bank.BankSolver;
import aloof.solve.bank.DisclosureLog;
import aloof.solve.bank.Machines;
import aloof.solve.bank.Notary;
import aloof.solve.bank.OwnLists;
import aloof.solve.consortium.Banks;
import aloof.solve.consortium.Outcome;
import aloof.solve.consortium.RunGroup;
import aloof.solve.consortium.RunKeeper;
import aloof.task.Scheduler;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A run over one bank alone, whose coordinator is in the gateway's own process. No record leaves,
 * so none is logged and no policy holds.
 */
public final class LocalRun implements Banks, RunKeeper {
  /** Every node holds all candidates, and a poor schema could make one of each record. */
  private static final int SPARE_CANDIDATES = 100_000;

  private final String bank;
  private final BankSolver gateway;
  private final BooleanSupplier stopped;
  private final Scheduler scheduler;
  private Optional<Precedent> precedent = Optional.empty();
  private volatile long mostCandidates;

  /** Keeps only the tokens. No record is new to its own bank. */
  private final class Tokens implements DisclosureLog {
    private final SetMultimap<Long, RecordId> ids = LinkedHashMultimap.create();

    @Override
    public Room room(long run, long records) {
      return new Room(
          mostCandidates - count(run),
          mostCandidates,
          String.format(Locale.ROOT, "its room for %,d candidates", mostCandidates));
    }

    @Override
    public boolean isFree(long run, RecordId id) {
      return true;
    }

    @Override
    public boolean isNew(long run, RecordId id, long fingerprint) {
      return false;
    }

    @Override
    public synchronized long count(long run) {
      return ids.get(run).size();
    }

    @Override
    public synchronized List<RecordId> ids(long run) {
      return List.copyOf(ids.get(run));
    }

    @Override
    public synchronized int record(long run, List<Candidate> batch, long records) {
      int admitted = (int) Math.min(batch.size(), mostCandidates - count(run));
      ids.putAll(run, Lists.transform(batch.subList(0, admitted), Candidate::id));
      return admitted;
    }

    @Override
    public Optional<String> chargePoints(long run, long total) {
      return Optional.empty();
    }
  }

  public LocalRun(
      String bank, Schema schema, Machines machines, BooleanSupplier stopped, Scheduler scheduler) {
    this.bank = bank;
    this.stopped = stopped;
    this.scheduler = scheduler;
    gateway =
        new BankSolver(
            bank, _ -> schema, machines, new Tokens(), OwnLists.inMemory(), Notary.NONE, scheduler);
  }

  /** Blocks until the run ends. A later one starts from this one's list. */
  public Outcome solve(Question question) {
    return solve(List.of(question)).getFirst();
  }

  /** The same for questions that are asked together. */
  public List<Outcome> solve(List<Question> group) {
    mostCandidates =
        SPARE_CANDIDATES
            + 2L
                * group.stream()
                    .mapToInt(each -> each.getTop() + each.getPerBank())
                    .max()
                    .orElse(0);
    try {
      var members = group.stream().map(each -> new RunGroup.Member(each, this, this)).toList();
      List<Outcome> outcomes =
          new RunGroup(members, scheduler).start().stream().map(scheduler::join).toList();
      if (group.size() == 1 && outcomes.getFirst() instanceof Outcome.Proposal proposal) {
        precedent = Optional.of(Precedent.of(group.getFirst(), proposal));
      }
      return outcomes;
    } finally {
      group.forEach(each -> gateway.forget(each.getRun()));
    }
  }

  @Override
  public List<String> names() {
    return List.of(bank);
  }

  @Override
  public CompletableFuture<BankReply> call(String name, BankRequest request) {
    return scheduler.fork("own gateway", () -> gateway.handle(request, Duration.ofDays(1)));
  }

  @Override
  public Optional<Precedent> precedent() {
    return precedent;
  }

  @Override
  public boolean stopped() {
    return stopped.getAsBoolean();
  }
}
