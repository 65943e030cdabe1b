package aloof.sim;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.Gateway;
import aloof.gateway.privacy.LoggedBatches;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.model.Conflict;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankPolicy;
import aloof.proto.ChangeSettings;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureCommand;
import aloof.proto.PolicyEdit;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.sim.World.Site;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The consortium's operator, who cuts and retires snapshots, and starts and cancels runs. */
final class Analyst {
  /** Longer than any storm and the calm after it. */
  static final Duration LONG_DEADLINE = Duration.ofHours(2);

  static final String AUDITOR = "auditor";

  private final Simulation sim;
  private final World world;
  private final Referee referee;
  private final SimProcess process;
  private final ConsortiumClient client;
  final Membership membership;
  final Auditors auditors;

  /** By run, the banks that had agreed to fine windows before it. */
  private final Map<Long, Set<String>> agreedBefore = new HashMap<>();

  /** By bank, every batch that its log has ever had. */
  private final ListMultimap<String, DisclosureBatch> everLogged = ArrayListMultimap.create();

  private final Set<Long> cancelled = new HashSet<>();
  private final Retirements retirements;

  /**
   * Chance for windows, groups, further lists and scores, which only every third trial asks for.
   */
  private final SplittableRandom extras;

  private Question last;

  Analyst(World world, Referee referee) {
    this.sim = world.sim;
    this.world = world;
    this.referee = referee;
    this.extras = new SplittableRandom(sim.seed);
    this.process = sim.process("operator");
    this.client = world.operator(process);
    this.membership = new Membership(world, referee, this);
    this.retirements = new Retirements(sim, referee);
    this.auditors = new Auditors(world, referee, this);
    world.sites.forEach(this::followRecoveries);
  }

  private void followRecoveries(Site site) {
    site.group.observe(
        (machine, command, reply) -> {
          if (machine.equals(SimRaft.RESTORE)) {
            // The backup's policy replaces what was set on the emptied machines.
            site.loseOptIn();
          } else if (machine.equals("disclosures")) {
            DisclosureCommand parsed = DisclosureCommand.parseFrom(command);
            if (!reply.isEmpty()) {
              everLogged.put(site.name, parsed.getBatch());
            }
            PolicyEdit edit = parsed.getEdit();
            site.recoveries += edit.getRecovery() ? 1 : 0;
            if (edit.getSet().hasMemberRuns() && !edit.getBy().equals(AUDITOR)) {
              sim.check(referee.books(site).rolledBack, "%s lost no policy: %s", site.name, edit);
              sim.mark("opt-in overruled after a loss");
              site.loseOptIn();
            }
          }
        });
  }

  SimProcess process() {
    return process;
  }

  ConsortiumClient client() {
    return client;
  }

  /** Does one thing at random. */
  void act() {
    List<Long> snapshots = referee.snapshots();
    long old = snapshots.isEmpty() ? 0 : sim.pick(snapshots);
    Duration deadline = sim.chance(0.3) ? sim.millis(1, 30_000) : LONG_DEADLINE;
    Set<Long> afters = new HashSet<>();
    long asked = sim.nanos();
    try {
      if (extra(0.4)) {
        score(sim.chance(0.5) ? old : 0);
      }
      if (extra(0.3)) {
        askTogether(question(sim.chance(0.3) ? old : 0), deadline, afters);
      }
      switch (sim.random().nextInt(14)) {
        case 0, 1, 2, 3 ->
            await(start(membership.perhapsWithout(perhapsLate(0, afters)), deadline));
        case 4, 5 -> await(start(membership.perhapsWithout(perhapsLate(old, afters)), deadline));
        case 6 -> cancel(start(question(0), deadline));
        case 7 -> cut(deadline);
        case 8 -> startAtABank(perhapsLate(0, afters), deadline);
        case 9 -> explain(old);
        case 10 -> keepSnapshotsBriefly();
        default -> retire(old);
      }
    } catch (Refusal e) {
      if (afters.stream().noneMatch(after -> retirements.explainAfter(e.getMessage(), after))) {
        checkRefusal(e, asked, old);
      }
    }
  }

  void ask(Question question) {
    long asked = sim.nanos();
    try {
      await(start(question, LONG_DEADLINE));
    } catch (Refusal e) {
      checkRefusal(e, asked, question.getSnapshot());
    }
  }

  private void checkRefusal(Refusal e, long asked, long snapshot) {
    sim.check(
        retirements.explain(e.getMessage(), asked, snapshot)
            || membership.explains(e.getMessage(), asked, snapshot),
        "A good request was refused: %s",
        e.getMessage());
  }

  /** Half are the last one again, as from night to night, which the coordinator has guesses for. */
  Question question(long snapshot) {
    if (last == null || sim.chance(0.5)) {
      last = newQuestion();
    }
    var question = last.toBuilder().setSnapshot(snapshot).setCold(sim.chance(0.3));
    if (extra(0.6)) {
      long since =
          SimProcess.EPOCH.toEpochMilli()
              + extras.nextLong(-2 * Loader.SPAN_MILLIS, Loader.SPAN_MILLIS);
      question.getWindowBuilder().setSince(since);
      if (extras.nextBoolean()) {
        question.getWindowBuilder().setUntil(since + extras.nextLong(1, 2 * Loader.SPAN_MILLIS));
      }
    }
    if (extra(0.4)) {
      question.setPerBank(List.of(1, 3, 20).get(extras.nextInt(3)));
    }
    if (extra(0.4) && question.getMethod() == Question.Method.LADDER) {
      long since =
          question.hasWindow() ? question.getWindow().getSince() : SimProcess.EPOCH.toEpochMilli();
      question.setNeighborsBefore(since + extras.nextLong(-1, 2) * Loader.SPAN_MILLIS / 4);
    }
    return question.build();
  }

  /** It may follow any earlier snapshot, also a retired one, which is added to the set. */
  private Question perhapsLate(long snapshot, Set<Long> afters) {
    var question = question(snapshot).toBuilder();
    List<Long> earlier =
        referee.snapshots().stream().filter(cut -> snapshot == 0 || cut <= snapshot).toList();
    if (question.hasWindow() && !earlier.isEmpty() && extras.nextInt(4) > 0) {
      question
          .getWindowBuilder()
          .setAfter(earlier.get(extras.nextInt(earlier.size())))
          .setLateMillis(extras.nextLong(2 * Loader.SPAN_MILLIS));
      afters.add(question.getWindow().getAfter());
    }
    return question.build();
  }

  /** One question, and the same with another window, lists for the banks or neighbors. */
  private void askTogether(Question first, Duration deadline, Set<Long> afters) {
    List<StandingQuestion> questions =
        List.of(
            StandingQuestions.whole(first).toBuilder().setName("first").build(),
            StandingQuestions.whole(perhapsLate(first.getSnapshot(), afters)).toBuilder()
                .setName("second")
                .setTop(first.getTop() + 1)
                .setNeighbors(first.getNeighbors())
                .build());
    Question how =
        Question.newBuilder().setSnapshot(first.getSnapshot()).setCold(first.getCold()).build();
    Set<String> agreed = auditors.agreeToFineWindows(true);
    String key = client.newKey();
    List<RunRecord> runs = persist(() -> client.start(key, questions, how, deadline));
    sim.check(
        runs.size() == 2
            && runs.getFirst().getQuestion().getSnapshot()
                == runs.getLast().getQuestion().getSnapshot(),
        "A group needs a run for each question, on one snapshot: %s",
        runs);
    runs.forEach(run -> agreedBefore.put(run.getQuestion().getRun(), agreed));
    if (runs.stream().map(this::await).filter(RunResult::committed).count() == 2) {
      sim.mark("group checked");
    }
  }

  boolean asksForExtras() {
    return sim.seed % 3 == 1;
  }

  private boolean extra(double chance) {
    return asksForExtras() && extras.nextDouble() < chance;
  }

  private Question newQuestion() {
    int records = world.plan.records().stream().mapToInt(Integer::intValue).sum();
    int top = sim.pick(List.of(1, 2, 3, 10, 10, 30, 100, records > 1000 ? 5 : 1000));
    return Question.newBuilder()
        .setTop(top)
        .setNeighbors(sim.pick(List.of(1, 1, 2, 3, 5, 5, 10, 20, 50)))
        .setMethod(sim.chance(0.25) ? Question.Method.CLASSIC : Question.Method.LADDER)
        .setBatch(sim.chance(0.5) ? 0 : sim.random().nextInt(1 + records / 20, 2 + records / 4))
        .build();
  }

  RunRecord start(Question question, Duration deadline) {
    Set<String> agreed =
        hasEdges(question)
            ? auditors.agreeToFineWindows(!deadline.equals(LONG_DEADLINE))
            : Set.of();
    String key = client.newKey();
    Map<String, Long> acknowledged = referee.acknowledged();
    Consumer<RunRecord> checkBanks = membership.expectBanks(question);
    RunRecord run = persist(() -> client.start(key, question, deadline));
    sim.check(
        run.getAbsentList().containsAll(question.getWithoutList()), "No absent bank in %s", run);
    if (question.getSnapshot() == 0) {
      checkBanks.accept(run);
      referee.owes(run.getQuestion().getSnapshot(), acknowledged);
    }
    agreedBefore.put(run.getQuestion().getRun(), agreed);
    sim.note("started " + run.getQuestion().toString().replace('\n', ' '));
    return run;
  }

  private static boolean hasEdges(Question question) {
    return question.hasWindow() || question.hasNeighborsBefore();
  }

  private void startAtABank(Question question, Duration deadline) {
    if (sim.chance(0.5)) {
      world.sites.forEach(this::joinAnyRun);
    }
    Set<String> agreed = hasEdges(question) ? auditors.agreeToFineWindows(true) : Set.of();
    Map<Site, Integer> joining =
        Maps.toMap(
            Iterables.filter(world.sites, site -> site.joinsAny), site -> site.optInsOverruled);
    String key = client.newKey();
    Map<String, Long> acknowledged = referee.acknowledged();
    atAGateway(
            sim.pick(world.sites), gateway -> gateway.consortium().start(key, question, deadline))
        .ifPresent(
            run -> {
              sim.mark("run started at a bank");
              referee.owes(run.getQuestion().getSnapshot(), acknowledged);
              checkAdmission(await(run), joining, agreed);
            });
  }

  void joinAnyRun(Site site) {
    var edit =
        PolicyEdit.newBuilder()
            .setKey(sim.random().nextLong())
            .setSet(BankPolicy.newBuilder().setMemberRuns(BankPolicy.MemberRuns.ANY))
            .build();
    site.mayJoinAny = true;
    int overruled = site.optInsOverruled;
    int recoveries = site.recoveries;
    boolean acknowledged =
        atAGateway(
                site,
                gateway -> {
                  try {
                    gateway.privacy().edit(edit, AUDITOR);
                    return true;
                  } catch (Conflict e) {
                    sim.check(
                        site.optInsOverruled > overruled || site.recoveries > recoveries,
                        "Nothing came first: %s",
                        e);
                    return false;
                  }
                })
            .orElse(false);
    site.joinsAny |= acknowledged && site.optInsOverruled == overruled;
  }

  /** A member's classic run needs every bank's consent, and a declined run takes nothing. */
  private void checkAdmission(RunResult result, Map<Site, Integer> joining, Set<String> agreed) {
    RunRecord run = result.run();
    if (declined(run) && !auditors.explain(run, agreed)) {
      sim.mark("run declined");
      sim.check(
          joining.keySet().stream()
              .filter(site -> joining.get(site) == site.optInsOverruled)
              .noneMatch(site -> run.getReason().startsWith(site.name)),
          "Declined against the policy: %s",
          run);
    }
    if (run.getQuestion().getMethod() == Question.Method.CLASSIC
        && !run.getTally().getBanksList().stream()
            .allMatch(bank -> world.site(bank.getBank()).mayJoinAny)) {
      sim.check(
          !result.committed() && RunResult.disclosedRecords(run) == 0,
          "Joined against the policy: %s",
          run);
    }
  }

  private static boolean declined(RunRecord run) {
    return run.getRequestedBy().startsWith("bank-") && run.getReason().contains(" declined ");
  }

  /** In a calm, a bank's staff get a score and an explanation, however often they must ask. */
  void insistOnAScoreAndAnExplanation() {
    persist(
        () ->
            client.change(
                ChangeSettings.newBuilder().setRetentionMillis(LONG_DEADLINE.toMillis()).build()));
    long asked = sim.nanos();
    long snapshot = cut(LONG_DEADLINE).getVersion();
    Site site = sim.pick(world.sites.stream().filter(membership::isMember).toList());
    Books books = referee.books(site);
    List<RecordId> stored = List.copyOf(books.pinnedRows(snapshot).keySet());
    if (stored.isEmpty()) {
      return;
    }
    for (Site member : Iterables.filter(world.sites, membership::isMember)) {
      while (!member.joinsAny) {
        joinAnyRun(member);
      }
    }
    RecordId id = sim.pick(stored);
    List<String> one = List.of(world.plan.schema().format(id));
    try {
      RunRecord run = persist(() -> site.scores(process).scores(one, snapshot, 1, LONG_DEADLINE));
      await(run);
      sim.check(!declined(run), "A score was declined against the policy: %s", run);
      checkScore(site, books, id, run);
      while (!explain(site, snapshot)) {
        process.sleep(Duration.ofSeconds(1));
      }
      sim.mark("score and explanation in the calm");
    } catch (Refusal e) {
      checkRefusal(e, asked, snapshot);
    }
  }

  private void explain(long snapshot) {
    if (snapshot != 0) {
      var _ = explain(sim.pick(world.sites), snapshot);
    }
  }

  /**
   * An explanation's score is the one that the bank's records alone would give. False if one was
   * asked for and none came.
   */
  private boolean explain(Site site, long snapshot) {
    int k = sim.pick(List.of(1, 5, 20));
    Pool own = referee.pool(snapshot, List.of(site));
    if (own.size() <= k || own.size() > 500) {
      return true;
    }
    Entry record = sim.pick(own.list(own.size(), k));
    var explained =
        atAGateway(
            site,
            gateway ->
                gateway.explain(
                    Question.newBuilder().setSnapshot(snapshot).setNeighbors(k).build(),
                    List.of(record.id())));
    explained.ifPresent(
        answers -> {
          sim.mark("explanation checked");
          sim.check(
              answers.size() == 1 && answers.getFirst().getOwnBankScore() == record.score(),
              "%s was explained as %s",
              record,
              answers);
        });
    return explained.isPresent();
  }

  /** A bank's staff ask for one record's score, which is the one that a full list would give it. */
  private void score(long snapshot) {
    Site site = sim.pick(world.sites);
    Books books = referee.books(site);
    if (snapshot != 0 && referee.pool(snapshot, List.of(site)).size() == 0) {
      return;
    }
    var stored = snapshot == 0 ? books.rowsAt(books.position()) : books.pinnedRows(snapshot);
    if (stored.isEmpty()) {
      return;
    }
    if (sim.chance(0.7)) {
      world.sites.forEach(this::joinAnyRun);
    }
    List<RecordId> ids =
        Stream.generate(() -> sim.pick(List.copyOf(stored.keySet())))
            .limit(sim.pick(List.of(1, 1, 3, 6)))
            .toList();
    int neighbors = sim.pick(List.of(1, 5, 50));
    Duration deadline = sim.millis(1, 90_000);
    // A midnight, which every bank allows as an edge.
    String before = extras.nextInt(3) == 0 ? SimProcess.EPOCH.toString() : null;
    Map<String, Long> acknowledged = referee.acknowledged();
    // Side by side, so that they share batches.
    List<CompletableFuture<RunRecord>> asked = new ArrayList<>();
    for (RecordId id : ids) {
      List<String> one = List.of(world.plan.schema().format(id));
      asked.add(
          process.fork(
              "score",
              () -> site.scores(process).scores(one, snapshot, neighbors, before, deadline)));
    }
    for (int i = 0; i < ids.size(); i++) {
      RunRecord run;
      try {
        run = process.join(asked.get(i));
      } catch (Unavailable e) {
        continue;
      }
      Question question = await(run).run().getQuestion();
      if (snapshot == 0) {
        referee.owes(question.getSnapshot(), acknowledged);
      }
      sim.check(
          RunResult.disclosedRecords(run) <= question.getTop() && question.getTop() <= ids.size(),
          "Scores took other records: %s",
          run);
      checkScore(site, books, ids.get(i), run);
    }
  }

  private void checkScore(World.Site site, Books books, RecordId id, RunRecord run) {
    Question question = run.getQuestion();
    if (run.getStatus() == RunRecord.Status.SCORED) {
      sim.mark(question.getTop() > 1 ? "score of a batch checked" : "score checked");
      if (question.hasNeighborsBefore()) {
        sim.mark("score with older neighbors checked");
      }
      sim.check(
          Double.isNaN(run.getScores(0))
              ? !books.pinnedRows(question.getSnapshot()).containsKey(id)
              : referee.ranking(question).contains(new Entry(site.name, id, run.getScores(0))),
          "A score differs from brute force: %s",
          run);
    } else if (lacksItsRecord(run) && books.hasPinned(question.getSnapshot())) {
      sim.check(
          !books.pinnedRows(question.getSnapshot()).containsKey(id),
          "A stored record was not scored: %s",
          run);
    }
  }

  private static boolean lacksItsRecord(RunRecord run) {
    return run.getReason().contains("doesn't hold the record");
  }

  /** Runs a call in the process of one of a bank's members. Empty if it gave no answer. */
  <T> Optional<T> atAGateway(Site site, Function<Gateway, T> call) {
    String member = sim.pick(List.copyOf(site.gateways.keySet()));
    Gateway gateway = site.gateways.get(member);
    return atAMember(member, () -> call.apply(gateway));
  }

  <T> Optional<T> atAMember(String member, Supplier<T> call) {
    var answer = world.host(member).process().fork("staff", call::get);
    try {
      return process.await(answer, Duration.ofSeconds(20))
          ? Optional.of(process.join(answer))
          : Optional.empty();
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }

  /** Has one of the bank's members call a day's feed complete. It may fail. */
  void completeFeed(Site site, String day) {
    site.mayHaveFeed = true;
    var _ = atAGateway(site, gateway -> gateway.feed().complete(day));
  }

  private void keepSnapshotsBriefly() {
    long millis = sim.random().nextLong(1000, 60_000);
    retirements.keepFor(Duration.ofMillis(millis));
    var change = ChangeSettings.newBuilder().setRetentionMillis(millis);
    persist(() -> client.change(change.build()));
  }

  /** Waits for the run's end, and checks that there was cause if it has no list. */
  RunResult await(RunRecord started) {
    RunResult result = persist(() -> client.await(started, _ -> {}));
    referee.checkRun(result);
    RunRecord run = result.run();
    Question question = run.getQuestion();
    boolean justified =
        switch (run.getStatus()) {
          case COMMITTED, PROVISIONAL, SCORED -> true;
          case CANCELLED -> cancelled.contains(question.getRun());
          case REFUSED ->
              declined(run)
                  || auditors.explain(run, agreedBefore.getOrDefault(question.getRun(), Set.of()))
                  || lacksItsRecord(run)
                  || membership.explainsReason(run)
                  || tooFew(question);
          case INCOMPLETE ->
              late(run)
                  || capped(run)
                  || lostItsLog(run)
                  || wentToACopy(run)
                  || membership.explains(run);
          default -> false;
        };
    sim.check(justified, "A run ended without cause: %s", run);
    return result;
  }

  /** A gateway hides this end if its own successor caused it, but it can't see another copy. */
  private boolean wentToACopy(RunRecord run) {
    return world.sites.stream()
        .filter(site -> run.getReason().startsWith(site.name + " no longer waits for these scores"))
        .flatMap(site -> site.otherCopies.stream())
        .flatMap(copy -> copy.hosts.stream())
        .anyMatch(host -> host.process() != null && host.process().running());
  }

  private boolean tooFew(Question question) {
    // A refusal may reach the ledger before the positions of its snapshot do.
    long snapshot = question.getSnapshot();
    while (!referee.knows(snapshot)) {
      if (referee.abandoned(snapshot)) {
        return true; // It has no positions, so there is nothing to count.
      }
      process.sleep(Duration.ofSeconds(1));
    }
    return referee.pool(question).neighbors(question).size() <= question.getNeighbors();
  }

  private boolean late(RunRecord run) {
    // A clock may have been set back between passing the deadline and ending the run.
    long doubt = sim.marks().containsKey("fault WRONG_CLOCK") ? 2L * Nemesis.MAX_SKEW_MILLIS : 0;
    // An end before the start is the stamp of a leader that has heard only a slow clock since.
    long ended = run.getEndedAt() < run.getRequestedAt() ? Long.MAX_VALUE : run.getEndedAt();
    long now = Math.min(ended, process.now().toEpochMilli());
    return now + doubt >= run.getDeadline();
  }

  /** A bank that was put back may have all its loads, and lack only what it has logged since. */
  private boolean lostItsLog(RunRecord run) {
    return world.sites.stream()
        .anyMatch(
            site ->
                referee.books(site).lostSince(referee.beginnings.of(run))
                    && run.getReason().startsWith(site.name + " has lost its log"));
  }

  private boolean capped(RunRecord run) {
    if (run.getReason().contains("allowance")) {
      sim.mark("run stopped by an allowance");
      return world.sites.stream().anyMatch(site -> lacksAllowance(site, run));
    }
    return run.getReason().contains(" cap")
        && world.sites.stream().anyMatch(site -> lacksCap(site, run));
  }

  private boolean lacksCap(Site site, RunRecord run) {
    return run.getReason().contains(site.name)
        && used(site, _ -> true) + needed(run) > world.plan.cap().orElse(5000);
  }

  /** What a log has lost comes back as counts, in which a record may be more than once. */
  private long used(Site site, Predicate<DisclosureBatch> counts) {
    return referee.books(site).losses > 0
        ? everLogged.get(site.name).stream()
            .filter(counts)
            .mapToLong(DisclosureBatch::getIdsCount)
            .sum()
        : logged(site, counts);
  }

  private static int longest(RunRecord run) {
    return Math.max(run.getQuestion().getTop(), run.getQuestion().getPerBank());
  }

  /** Only a forecast or the list's length may stop a run before a limit is used up. */
  private static long needed(RunRecord run) {
    if (run.getReason().contains("can't settle")) {
      return RunResult.records(run);
    }
    return run.getReason().contains("is beyond the") ? longest(run) : 1;
  }

  private boolean lacksAllowance(Site site, RunRecord run) {
    long used = used(site, batch -> batch.getSource() == DisclosureBatch.Source.ALLOWANCE);
    return run.getReason().contains(site.name) && used + needed(run) > LimitWatch.ALLOWANCE;
  }

  private long logged(Site site, Predicate<DisclosureBatch> counts) {
    return site.gateways.values().stream()
        .mapToLong(
            gateway ->
                referee.newDisclosures(
                    site, LoggedBatches.of(gateway.privacy()), gateway.history()::run, counts))
        .max()
        .orElseThrow();
  }

  private void cancel(RunRecord run) {
    process.sleep(sim.millis(0, 1000));
    long id = run.getQuestion().getRun();
    cancelled.add(id);
    persist(() -> client.cancel(id));
    await(run);
  }

  SnapshotRecord cut(Duration deadline) {
    String key = client.newKey();
    Map<String, Long> acknowledged = referee.acknowledged();
    long asked = sim.nanos();
    SnapshotRecord snapshot = persist(() -> client.snapshot(key, deadline));
    referee.owes(snapshot.getVersion(), acknowledged);
    if (snapshot.getPositionsCount() == 0) {
      sim.mark("snapshot abandoned");
      sim.check(
          process.now().toEpochMilli() + Nemesis.MAX_SKEW_MILLIS >= snapshot.getDeadline()
              || membership.explains(snapshot.getReason(), asked, snapshot.getVersion()),
          "Gave up on %s",
          snapshot);
    }
    return snapshot;
  }

  /** Frees old rows for compaction. It is refused while a run uses the snapshot. */
  private void retire(long snapshot) {
    if (snapshot != 0) {
      retirements.ask(snapshot);
      persist(
          () -> {
            client.retire(snapshot);
            return snapshot;
          });
      sim.note("retired snapshot " + snapshot);
    }
  }

  <T> T persist(Supplier<T> request) {
    while (true) {
      try {
        return request.get();
      } catch (Unavailable e) {
        process.sleep(sim.millis(100, 2000));
      }
    }
  }
}
