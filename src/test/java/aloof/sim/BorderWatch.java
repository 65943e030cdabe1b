package aloof.sim;

import aloof.gateway.privacy.LoggedBatches;
import aloof.index.search.Ranking;
import aloof.ledger.Ledger;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankTally;
import aloof.proto.Batch;
import aloof.proto.Bins;
import aloof.proto.FromBank;
import aloof.proto.LedgerCommand;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.proto.WaveReport;
import aloof.sim.Change.Row;
import aloof.sim.World.Site;
import aloof.solve.CreditWatch;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Histogram;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Watches records leave their banks. Each must be in its bank's log first, within the cap over all
 * runs and counted in the run's report, and new ones without a verdict must stay within the credit.
 * An id may leave only for the list or a tie with the cut-off.
 */
final class BorderWatch implements World.Tap {
  private static final class Run {
    final Map<String, Set<RecordId>> left = new HashMap<>();

    /** The same, with those that a bank's loss has taken off its limits. */
    final SetMultimap<String, RecordId> everLeft = HashMultimap.create();

    final Map<String, Set<ByteString>> arrived = new HashMap<>();
    final Set<Double> cutoffs = new HashSet<>();

    /** New records that have reached no coordinator, by bank and token. */
    final Table<String, ByteString, RecordId> underWay = HashBasedTable.create();

    /** By bank. */
    final Map<String, CreditWatch> credits = new HashMap<>();

    /** The banks that have told a hub that they have opened the snapshot. */
    final Set<String> opened = new HashSet<>();

    CreditWatch credit(String bank) {
      return credits.computeIfAbsent(bank, _ -> new CreditWatch());
    }

    int total() {
      return left.values().stream().mapToInt(Set::size).sum();
    }

    Set<RecordId> left(String bank) {
      return left.computeIfAbsent(bank, _ -> new HashSet<>());
    }
  }

  private final Simulation sim;
  private final World world;
  private final Referee referee;
  private final Map<Long, Question> questionOfAttempt = new HashMap<>();
  private final Map<Long, Long> recordsOfRun = new HashMap<>();
  private final Map<Long, Run> runs = new HashMap<>();
  private final Map<String, LimitWatch> limits = new HashMap<>();

  BorderWatch(World world, Referee referee) {
    this.referee = referee;
    this.sim = world.sim;
    this.world = world;
    world.taps.add(this);
    world.sites.forEach(site -> limits.put(site.name, new LimitWatch(world, site)));
    world.ledger.observe(
        (machine, command, _) -> {
          if (machine.equals(Ledger.NAME)) {
            applied(command);
          }
        });
  }

  /** How many distinct records have left their banks in a run. */
  int disclosed(long run) {
    return run(run).total();
  }

  /** After a loss a bank knows only the ledger's counts, which lack what it never reported. */
  void forgetUnreported(Site site, List<RunRecord> ledger) {
    for (RunRecord known : ledger) {
      Set<RecordId> left = run(known.getQuestion().getRun()).left(site.name);
      if (known.getTally().getBanksList().stream()
          .noneMatch(
              tally ->
                  tally.getBank().equals(site.name)
                      && tally.getDisclosedRecords() >= left.size())) {
        left.clear();
      }
    }
    // Nobody knows of those any more, so no credit can count them.
    for (Run run : runs.values()) {
      Collection<RecordId> forgotten = run.underWay.row(site.name).values();
      run.everLeft.get(site.name).removeAll(forgotten);
      run.credit(site.name)
          .forget(
              run.underWay.row(site.name).keySet().stream()
                  .map(token -> token.asReadOnlyByteBuffer().getInt())
                  .toList());
      forgotten.clear();
    }
  }

  private Run run(long id) {
    return runs.computeIfAbsent(id, _ -> new Run());
  }

  @Override
  public void entering(Site site, ToBank message) {
    if (message.hasSolve()) {
      Question question = message.getSolve().getQuestion();
      Run run = run(question.getRun());
      questionOfAttempt.put(message.getSolve().getAttempt(), question);
      run.credit(site.name).entering(message.getSolve());
      recordsOfRun.merge(
          question.getRun(), message.getSolve().getAdvance().getWave().getRecords(), Math::max);
      if (message.getSolve().hasCutoff()) {
        run.cutoffs.add(message.getSolve().getCutoff().getScore());
      }
    }
  }

  @Override
  public void leaving(Site site, FromBank message, Points sealed) {
    BankReply reply = message.getSolved();
    Question question = questionOfAttempt.get(reply.getAttempt());
    sim.check(
        !message.hasSolved() || site.mayAnswerFineWindows || !Auditors.isFine(question, site),
        "%s answered a fine window without its auditors' word",
        site.name);
    if (reply.hasIdentify()) {
      checkIds(site, question, reply.getIdentify().getIdsList());
    }
    checkStandIns(reply.getAdvance().getReport());
    if (reply.hasBegin()) {
      run(question.getRun()).opened.add(site.name);
    }
    if (reply.getAdvance().hasBatch()) {
      checkBatch(site, question, reply, sealed);
    }
  }

  private static DoubleStream bounds(Bins bins) {
    return Arrays.stream(Codec.places(bins.getBinsList())).mapToDouble(Histogram::bound);
  }

  /**
   * A number that only orders records could tell of their ids or values, so all must be alike.
   * Expected scores are shares of such a number, and the groups' bound is rounded, so those only
   * may not exceed it.
   */
  private void checkStandIns(WaveReport report) {
    double[] bounds =
        DoubleStream.concat(
                DoubleStream.of(report.getWithheld(), report.getDepth()), bounds(report.getReady()))
            .filter(bound -> bound > 1e35 && Double.isFinite(bound))
            .distinct()
            .toArray();
    boolean exceeded =
        Streams.concat(
                Arrays.stream(bounds),
                bounds(report.getExpected()),
                DoubleStream.of(report.getCrowding().getBound()))
            .anyMatch(bound -> bound > (1 + 1e-12) * Ranking.NO_BOUND && Double.isFinite(bound));
    sim.check(bounds.length <= 2 && !exceeded, "Bounds that are fingerprints: %s", report);
  }

  private void checkIds(Site site, Question question, List<ByteString> ids) {
    List<Entry> ranking = referee.ranking(question);
    Set<ByteString> needed =
        IntStream.range(0, ranking.size())
            .filter(
                rank ->
                    rank < question.getTop()
                        || run(question.getRun()).cutoffs.contains(ranking.get(rank).score()))
            .mapToObj(ranking::get)
            .filter(entry -> entry.bank().equals(site.name))
            .map(entry -> entry.id().bytes())
            .collect(Collectors.toSet());
    sim.check(
        needed.containsAll(ids),
        "An id left %s without need in run %d",
        site.name,
        question.getRun());
    sim.mark("ids checked");
  }

  /** The records that a reply's tokens stand for: each is a place in the run's disclosure log. */
  List<RecordId> records(Site site, BankReply reply) {
    long run = questionOfAttempt.get(reply.getAttempt()).getRun();
    List<RecordId> logged =
        site.gateways.values().stream()
            .map(gateway -> gateway.privacy().limits().ids(run))
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    List<RecordId> ids = new ArrayList<>();
    for (ByteString token : tokens(reply)) {
      int place = token.asReadOnlyByteBuffer().getInt();
      sim.check(
          token.size() == Integer.BYTES && place < logged.size(),
          "A record left %s before it was logged",
          site.name);
      ids.add(logged.get(place));
    }
    return ids;
  }

  private static List<ByteString> tokens(BankReply reply) {
    return reply.getAdvance().getBatch().getTokensList().stream()
        .map(token -> ByteString.copyFrom(Ints.toByteArray(token)))
        .toList();
  }

  private void checkBatch(Site site, Question question, BankReply reply, Points sealed) {
    Run run = run(question.getRun());
    List<RecordId> ids = records(site, reply);
    checkValues(site, question, ids, sealed);
    Batch batch = reply.getAdvance().getBatch();
    List<ByteString> tokens = tokens(reply);
    List<BankTally> members = record(site, question).getTally().getBanksList();
    sim.check(
        !members.isEmpty() && run.opened.containsAll(Lists.transform(members, BankTally::getBank)),
        "A record left %s before all banks had opened the snapshot",
        site.name);
    Set<RecordId> loggedAsNew = loggedAsNew(site, question.getRun());
    Set<Integer> fresh = new HashSet<>();
    for (int c = 0; c < ids.size(); c++) {
      run.left(site.name).add(ids.get(c));
      if (run.everLeft.put(site.name, ids.get(c))
          && (loggedAsNew.contains(ids.get(c))
              || !wasLogged(site, ids.get(c), question.getRun()))) {
        fresh.add(batch.getTokens(c));
        run.underWay.put(site.name, tokens.get(c), ids.get(c));
      }
    }
    checkLimits(site, question, ids);
    if (question.getMethod() == Question.Method.SCORE) {
      sim.check(
          run.total() <= question.getTop(),
          "More records left in run %d than it scores",
          question.getRun());
      return;
    }
    double share =
        (double) referee.books(site).pinnedRows(question.getSnapshot()).size()
            / recordsOfRun.get(question.getRun());
    run.credit(site.name)
        .leaving(batch, question, share, fresh::contains)
        .ifPresent(
            broken -> sim.check(false, "In run %d, %s %s", question.getRun(), site.name, broken));
    sim.mark("batches of waves checked");
  }

  /** Also those that have left before with other values, or to fewer members. */
  private static Set<RecordId> loggedAsNew(Site site, long run) {
    return site.gateways.values().stream()
        .flatMap(gateway -> LoggedBatches.of(gateway.privacy(), run).stream())
        .flatMap(batch -> batch.getNewPlacesList().stream().map(batch::getIds))
        .map(RecordId::new)
        .collect(Collectors.toSet());
  }

  private static RunRecord record(Site site, Question question) {
    return site.gateways.values().stream()
        .flatMap(gateway -> gateway.history().run(question.getRun()).stream())
        .findFirst()
        .orElseThrow();
  }

  private void checkLimits(Site site, Question question, List<RecordId> ids) {
    long distinct = limits.get(site.name).leave(record(site, question), ids);
    if (distinct > run(question.getRun()).left(site.name).size() && world.plan.cap().isPresent()) {
      sim.mark("cap held over several runs");
    }
  }

  private void checkValues(Site site, Question question, List<RecordId> ids, Points sealed) {
    Map<RecordId, Row> rows = referee.books(site).pinnedRows(question.getSnapshot());
    Schema schema = referee.schemaOf(question.getSnapshot());
    double[] scales = schema.scales();
    List<double[]> points = Codec.points(sealed, ids.size());
    for (int c = 0; c < ids.size(); c++) {
      double[] values =
          SchemaChanges.select(rows.get(ids.get(c)).values(), world.plan.schema(), schema);
      double[] sent = points.get(c);
      sim.check(
          IntStream.range(0, scales.length).allMatch(f -> sent[f] == values[f] / scales[f]),
          "%s sent another record than it logged",
          site.name);
    }
  }

  private boolean wasLogged(Site site, RecordId id, long except) {
    return runs.keySet().stream()
        .filter(run -> run != except)
        .anyMatch(
            run ->
                run(run).left(site.name).contains(id)
                    || site.gateways.values().stream()
                        .anyMatch(gateway -> gateway.privacy().limits().ids(run).contains(id)));
  }

  /** A deposed gateway may write to a closed link, so a report need only cover what arrived. */
  @Override
  public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
    if (!tokens(message.getSolved()).isEmpty()) {
      Run run = run(questionOfAttempt.get(message.getSolved().getAttempt()).getRun());
      List<ByteString> tokens = tokens(message.getSolved());
      run.arrived.computeIfAbsent(site.name, _ -> new HashSet<>()).addAll(tokens);
      tokens.forEach(token -> run.underWay.remove(site.name, token));
    }
    coordinator.accept(message);
  }

  private void applied(ByteString bytes) throws IOException {
    LedgerCommand command = LedgerCommand.parseFrom(bytes);
    if (command.hasCommit()) {
      long id = command.getCommit().getRun();
      for (var tally : command.getCommit().getTally().getBanksList()) {
        int arrived = run(id).arrived.getOrDefault(tally.getBank(), Set.of()).size();
        sim.check(
            tally.getDisclosedRecords() >= arrived,
            "Run %d got %d records, but reports %s",
            id,
            arrived,
            tally);
      }
    }
  }
}
