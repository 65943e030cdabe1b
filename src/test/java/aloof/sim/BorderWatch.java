package aloof.sim;

import aloof.gateway.privacy.LoggedBatches;
import aloof.ledger.Ledger;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankTally;
import aloof.proto.Batch;
import aloof.proto.FromBank;
import aloof.proto.Hint;
import aloof.proto.LedgerCommand;
import aloof.proto.News;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.proto.WaveReport;
import aloof.sim.Change.Row;
import aloof.sim.World.Site;
import aloof.solve.CreditWatch;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Histogram;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.primitives.Doubles;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    final SetMultimap<String, RecordId> leftAsNew = HashMultimap.create();
    final Map<String, Set<ByteString>> arrived = new HashMap<>();
    final Set<Double> cutoffs = new HashSet<>();

    /**
     * The values of the new records that have left, and of those that any coordinator has judged.
     */
    final Multiset<List<Double>> fresh = HashMultiset.create();

    final Multiset<List<Double>> judged = HashMultiset.create();

    /** New records that have reached no coordinator, by bank and token. */
    final Table<String, ByteString, Sent> underWay = HashBasedTable.create();

    /** For a run in waves, by bank. */
    final Map<String, CreditWatch> credits = new HashMap<>();

    /** The banks that have told a hub in waves that they have opened the snapshot. */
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

  private record Sent(RecordId id, List<Double> values) {}

  /** One coordinator's log, as far as any bank has been sent it. */
  private static final class Heard {
    final CandidateLog log = new CandidateLog(0, Question.Method.CLASSIC);
    final Set<Integer> places = new HashSet<>();
    final Multiset<List<Double>> judged = HashMultiset.create();
    int verdicts;
  }

  private final Simulation sim;
  private final World world;
  private final Referee referee;
  private final Map<Long, Question> questionOfAttempt = new HashMap<>();
  private final Map<Long, Long> recordsOfRun = new HashMap<>();
  private final Map<Long, Heard> attempts = new HashMap<>();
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
      Collection<Sent> forgotten = run.underWay.row(site.name).values();
      for (Sent sent : forgotten) {
        run.everLeft.remove(site.name, sent.id());
        run.leftAsNew.remove(site.name, sent.id());
        run.fresh.remove(sent.values());
      }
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
      News news = world.sealed.open(message.getSolve().getNews());
      Question question = message.getSolve().getQuestion();
      Run run = run(question.getRun());
      questionOfAttempt.put(news.getAttempt(), question);
      run.credit(site.name).entering(message.getSolve());
      recordsOfRun.merge(
          question.getRun(), message.getSolve().getAdvance().getWave().getRecords(), Math::max);
      if (message.getSolve().hasGuidance()) {
        run.cutoffs.add(message.getSolve().getGuidance().getCutoff().getScore());
      }
      Heard heard = attempts.computeIfAbsent(news.getAttempt(), _ -> new Heard());
      var _ = heard.log.append(news);
      for (; heard.verdicts < heard.log.end().verdicts(); heard.verdicts++) {
        int place = heard.log.verdict(heard.verdicts).place();
        if (heard.log.get(place).fresh() && heard.places.add(place)) {
          List<Double> values = Doubles.asList(heard.log.get(place).point());
          heard.judged.add(values);
          run.judged.setCount(
              values, Math.max(run.judged.count(values), heard.judged.count(values)));
        }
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
    checkStandIns(reply.getSurvey().getBoundsList());
    checkStandIns(reply.getDisclose().getBoundsList());
    checkStandIns(bounds(reply.getAdvance().getReport()));
    if (reply.getDisclose().getTokensCount() > 0) {
      checkCandidates(site, question, reply, sealed);
    }
    if (reply.hasBegin()) {
      run(question.getRun()).opened.add(site.name);
    }
    if (reply.getAdvance().hasBatch()) {
      checkBatch(site, question, reply, sealed);
    }
  }

  private static List<Double> bounds(WaveReport report) {
    return Stream.concat(
            Stream.of(report.getWithheld(), report.getDepth()),
            Arrays.stream(Codec.places(report.getReady().getBinsList())).mapToObj(Histogram::bound))
        .toList();
  }

  /** A number that only orders records could tell of their ids or values, so all must be alike. */
  private void checkStandIns(List<Double> bounds) {
    sim.check(
        bounds.stream()
                .filter(bound -> bound > 1e35 && bound < Double.POSITIVE_INFINITY)
                .distinct()
                .count()
            <= 2,
        "Bounds that are fingerprints: %s",
        bounds);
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
    return reply.hasDisclose()
        ? reply.getDisclose().getTokensList()
        : reply.getAdvance().getBatch().getTokensList().stream()
            .map(token -> ByteString.copyFrom(Ints.toByteArray(token)))
            .toList();
  }

  private void checkBatch(Site site, Question question, BankReply reply, Points sealed) {
    Run run = run(question.getRun());
    List<RecordId> ids = records(site, reply);
    List<double[]> points = checkValues(site, question, ids, sealed);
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
        run.underWay.put(
            site.name, tokens.get(c), new Sent(ids.get(c), Doubles.asList(points.get(c))));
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

  private List<double[]> checkValues(
      Site site, Question question, List<RecordId> ids, Points sealed) {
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
    return points;
  }

  private void checkCandidates(Site site, Question question, BankReply reply, Points sealed) {
    Run run = run(question.getRun());
    Set<RecordId> left = run.left(site.name);
    List<RecordId> ids = records(site, reply);
    List<double[]> points = checkValues(site, question, ids, sealed);
    for (Hint hint : reply.getDisclose().getHintsList()) {
      // Inside the bank, its name is the record's id.
      sim.check(
          reply.getDisclose().getTokensList().contains(hint.getName()),
          "A hint left %s under another name than its candidate's token",
          site.name);
    }
    boolean anyNew = false;
    for (int c = 0; c < ids.size(); c++) {
      boolean fresh = reply.getDisclose().getFresh(c);
      sim.check(
          fresh || wasLogged(site, ids.get(c), question.getRun()),
          "%s passed a new record off as known",
          site.name);
      left.add(ids.get(c));
      if (run.everLeft.put(site.name, ids.get(c)) && fresh) {
        Sent sent = new Sent(ids.get(c), Doubles.asList(points.get(c)));
        run.fresh.add(sent.values());
        run.underWay.put(site.name, reply.getDisclose().getTokens(c), sent);
        run.leftAsNew.put(site.name, ids.get(c));
        anyNew = true;
      } else if (!fresh && run.leftAsNew.remove(site.name, ids.get(c))) {
        // Another run has sent it to more members since, so its verdict won't be a new record's.
        run.fresh.remove(Doubles.asList(points.get(c)));
        run.underWay.remove(site.name, reply.getDisclose().getTokens(c));
      }
    }
    checkLimits(site, question, ids);
    int waiting = Multisets.difference(run.fresh, run.judged).size();
    sim.check(
        !anyNew || waiting <= credit(question, run.fresh.size() - waiting),
        "Run %d has %d new records out without a verdict",
        question.getRun(),
        waiting);
    if (!anyNew) {
      sim.mark("known records left again");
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

  /** However many coordinators and gateways take over. */
  private int credit(Question question, int judged) {
    int batch = question.getBatch() > 0 ? question.getBatch() : 100;
    return Ints.max(
        (question.getTop() + world.sites.size() * question.getPerBank()) * 5 / 4,
        judged / 2,
        question.getMethod() == Question.Method.CLASSIC ? batch : 0);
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
