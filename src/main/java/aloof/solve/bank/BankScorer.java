package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Squares;
import aloof.proto.Answers;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.BeginReply;
import aloof.proto.Inquiries;
import aloof.proto.Inquiry;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.EndedRuns;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's side of the runs that score chosen records. See {@code ScoreSolver}. Safe for many
 * threads.
 */
public final class BankScorer {
  /** What is held for one run. The prints are of the foreign points that it has been sent. */
  private record Run(Question question, BankView view, Set<Long> prints) {}

  private final String bank;
  private final BankSolver solver;
  private final DisclosureLog log;
  private final Map<Long, Run> runs = new HashMap<>();
  private final EndedRuns ended = new EndedRuns();

  public BankScorer(String bank, BankSolver solver, DisclosureLog log) {
    this.bank = bank;
    this.solver = solver;
    this.log = log;
  }

  /**
   * Blocks until the answer is ready. Safe to repeat.
   *
   * @param wanted the records whose scores this bank's staff await from the run. No other leaves
   */
  public BankReply handle(BankRequest request, List<RecordId> wanted) {
    return solver
        .keyring(request.getQuestion().getRun())
        .handle(request, (opened, key) -> answer(opened, key, wanted));
  }

  private BankReply answer(BankRequest request, @Nullable RunKey key, List<RecordId> wanted) {
    Run run = run(request.getQuestion());
    BankReply.Builder reply =
        switch (request.getStepCase()) {
          case BEGIN -> count(run, wanted);
          case ADVANCE -> disclose(run, wanted, Objects.requireNonNull(key));
          case INQUIRE -> measure(run, request.getInquire(), Objects.requireNonNull(key));
          case STEP_NOT_SET -> BankReply.newBuilder();
          default ->
              throw new Refusal("A run for scores has no step " + request.getStepCase() + ".");
        };
    return reply
        .setBank(bank)
        .setAttempt(request.getAttempt())
        .setSerial(request.getSerial())
        .build();
  }

  private Run run(Question question) {
    Run fresh = new Run(question, solver.view(question), ConcurrentHashMap.newKeySet());
    synchronized (this) {
      ended.check(question.getRun());
      return runs.computeIfAbsent(question.getRun(), _ -> fresh);
    }
  }

  /** A bank that would not answer the points says so before their own bank lets them out. */
  private BankReply.Builder count(Run run, List<RecordId> wanted) {
    Optional<String> limit =
        wanted.isEmpty()
            ? log.limitOnPoints(run.question.getRun(), run.question.getTop())
            : Optional.empty();
    return limit.isPresent()
        ? hopeless("has reached " + limit.get())
        : BankReply.newBuilder()
            .setBegin(
                BeginReply.newBuilder()
                    .setRecords(run.view.records())
                    .setNeighborhood(run.view.shards().neighborhood()));
  }

  /** The records go in the order of the disclosure log, which is then that of the scores. */
  private BankReply.Builder disclose(Run run, List<RecordId> wanted, RunKey key) {
    if (wanted.isEmpty()) {
      return hopeless("no longer waits for these scores");
    }
    long id = run.question.getRun();
    Map<RecordId, Bounded> found =
        Maps.uniqueIndex(run.view.fetch(Lists.transform(wanted, RecordId::bytes)), Bounded::id);
    List<DisclosureLog.Candidate> batch =
        wanted.stream()
            .map(found::get)
            .filter(Objects::nonNull)
            .map(record -> DisclosureLog.Candidate.of(record.id(), record.point()))
            .toList();
    if (!batch.isEmpty() && log.record(id, batch, run.view.records()) < batch.size()) {
      return hopeless("has reached " + log.room(id, run.view.records()).limit());
    }
    List<Bounded> records =
        log.ids(id).stream().map(one -> Objects.requireNonNull(found.get(one))).toList();
    List<double[]> points = Lists.transform(records, Bounded::point);
    List<double[]> home = search(run, points, _ -> Double.POSITIVE_INFINITY);
    List<double[]> others = run.view.withoutSelves(Lists.transform(records, Bounded::id), home);
    var reply = BankReply.newBuilder();
    reply
        .getAdvanceBuilder()
        .getBatchBuilder()
        .setPurpose(Batch.Purpose.SCORE)
        .addAllTokens(ContiguousSet.closedOpen(0, records.size()))
        .setSealed(key.close(points))
        .setHome(Codec.distances(others, true));
    return reply;
  }

  private BankReply.Builder measure(Run run, Inquiries inquiries, RunKey key) {
    BrokenInvariant.check(inquiries.getInquiriesCount() == 1, Invariant.SEAL_BROKEN);
    Inquiry inquiry = inquiries.getInquiries(0);
    List<double[]> points = key.values(inquiry.getSealed());
    BrokenInvariant.check(points.size() == inquiry.getRadiiCount(), Invariant.SEAL_BROKEN);
    points.forEach(point -> run.prints.add(Candidates.print(point)));
    int charged = Math.max(points.size(), run.prints.size());
    if (charged > run.question.getTop()) {
      throw new Refusal(
          "Run " + run.question.getRun() + " asks about more points than it was admitted for.");
    }
    Optional<String> limit = log.chargePoints(run.question.getRun(), charged);
    if (limit.isPresent()) {
      return hopeless("has reached " + limit.get());
    }
    IntToDoubleFunction square = p -> (double) inquiry.getRadii(p) * inquiry.getRadii(p);
    List<double[]> lists = search(run, points, square);
    List<double[]> within =
        IntStream.range(0, lists.size())
            .mapToObj(p -> Squares.within(lists.get(p), square.applyAsDouble(p), run.view.k()))
            .toList();
    return BankReply.newBuilder()
        .setAnswers(Answers.newBuilder().addAnswers(Codec.distances(within, true)));
  }

  private static List<double[]> search(Run run, List<double[]> points, IntToDoubleFunction square) {
    List<Search.Query> queries =
        IntStream.range(0, points.size())
            .mapToObj(p -> new Search.Query(points.get(p), square.applyAsDouble(p)))
            .toList();
    return run.view.search().search(queries, run.view.search().exhaustive());
  }

  private BankReply.Builder hopeless(String why) {
    return BankReply.newBuilder().setHopeless(bank + " " + why + ".");
  }

  /** Drops what is held for a run that has ended. */
  public void forget(long id) {
    Run dropped;
    synchronized (this) {
      ended.add(id);
      dropped = runs.remove(id);
    }
    if (dropped != null) {
      dropped.view.scheduler().end();
      dropped.view.shards().close();
    }
  }
}
