package aloof.ledger;

import aloof.model.Entry;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.AdmitBank;
import aloof.proto.BankTally;
import aloof.proto.Certificate;
import aloof.proto.ChangeSettings;
import aloof.proto.CutSnapshot;
import aloof.proto.Feeds;
import aloof.proto.LedgerCommand;
import aloof.proto.LedgerSettings;
import aloof.proto.LedgerState;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.RunTally;
import aloof.proto.SchemaMessage;
import aloof.proto.SnapshotRecord;
import aloof.proto.SnapshotRecord.State;
import aloof.proto.StandingQuestion;
import aloof.proto.StartRun;
import aloof.proto.TakeOver;
import aloof.raft.BulkFiles;
import aloof.raft.StateMachine;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The consortium's replicated state: the schema, the members, snapshots, runs and committed lists.
 *
 * <p>A snapshot goes from CUTTING to READY and then RETIRED, or from CUTTING to ABANDONED. A run
 * goes from RUNNING to one of the other statuses, once. Every command names the Raft term of its
 * sender, and is refused once a later term has taken the lead. Time comes only from the commands.
 */
public final class Ledger implements StateMachine {
  public static final String DEPOSED = "Another coordinator has taken the lead.";
  public static final String NAME = "ledger";

  /** Who asked for a run, if no bank did. */
  public static final String OPERATOR = "operator";

  public static final String SCHEDULE = "schedule";

  /** Of commands and saved states, the ledger's and its copies'. Release 0.N.0 wrote format N. */
  public static final int FORMAT = 7;

  public static final String OUTDATED =
      "Another change has reached the ledger since this one was sent, so nothing was changed. Look again, and repeat it if it is still wanted.";
  public static final String NIGHT_BEGAN = "A night began while the schedule was being set.";
  public static final String HELD =
      "The ledger was restored from a backup, and the nights and the banks' runs wait for its operator to check the members and run aloof schedule --resume.";

  /** How long the operator has to repeat a longer retention after a restore. */
  private static final Duration RETENTION_GRACE = Duration.ofDays(7);

  static final Duration DEFAULT_RETENTION = Duration.ofDays(30);
  static final int MAX_RUNNING = 64;
  static final int MAX_KEY_CHARS = 200;
  private static final int SETTINGS_KEYS_KEPT = 100;

  /** The counts that a new leader goes on from. */
  public record Saved(int round, RunTally tally) {
    static final Saved NOTHING = new Saved(0, RunTally.getDefaultInstance());
  }

  private final History history;
  private final Members members = new Members();
  private final Spendings spendings = new Spendings();
  private final Schemas schemas = new Schemas();
  private final Runnable changed;

  // Guarded by this.

  private final Map<Long, Saved> saved = new TreeMap<>();
  private final List<String> settingsKeys = new ArrayList<>();
  private final Authors authors = new Authors();
  private final List<String> unmet = new ArrayList<>();

  private SchemaMessage schema = SchemaMessage.getDefaultInstance();
  private LedgerSettings settings =
      LedgerSettings.newBuilder().setRetentionMillis(DEFAULT_RETENTION.toMillis()).build();
  private long term;
  private boolean restored;
  private String shutOutBy = "";

  public Ledger(BulkFiles files, Runnable changed) {
    history = new History(files);
    this.changed = changed;
  }

  public History history() {
    return history;
  }

  /** Version 1. The history's status has any later ones. */
  public synchronized SchemaMessage schema() {
    return schema;
  }

  public Members members() {
    return members;
  }

  public Spendings spendings() {
    return spendings;
  }

  public synchronized LedgerSettings settings() {
    return settings;
  }

  /** See {@link Authors#of}. */
  public synchronized long authorOf(long revision) {
    return authors.of(revision);
  }

  /** Whether the ledger was restored, and has neither heard from the bank nor cut a snapshot. */
  public synchronized boolean isUnmet(String bank) {
    return unmet.contains(bank);
  }

  /** Why this copy of the ledger has stopped for good, if it has. */
  public synchronized Optional<String> shutOut() {
    return Optional.of(shutOutBy)
        .filter(bank -> !bank.isEmpty())
        .map(
            bank ->
                "These coordinators are shut out for good: %s holds later history, from another copy of the ledger. If no other copy is left, restore a backup on emptied coordinators."
                    .formatted(bank));
  }

  public synchronized Saved saved(long run) {
    return saved.getOrDefault(run, Saved.NOTHING);
  }

  public RunRecord run(long run) {
    return history.run(run).orElseThrow(() -> new Refusal("There is no run " + run + "."));
  }

  public SnapshotRecord snapshot(long version) {
    return history
        .snapshot(version)
        .orElseThrow(() -> new Refusal("There is no snapshot " + version + "."));
  }

  @Override
  public String name() {
    return NAME;
  }

  /** Returns, in eight bytes, the number of the run or snapshot that the command made, or 0. */
  @Override
  public ByteString apply(long index, ByteString bytes) {
    LedgerCommand command = Stored.parse(LedgerCommand.parser(), bytes);
    checkFormat(command.getFormat());
    long revision = history.revision();
    long number = applyWhole(command);
    // Every bank causes many counts, nobody waits for them, and a change wakes every bank's tasks.
    if (!(command.hasSave() || command.hasSpent()) || history.revision() != revision) {
      changed.run();
    }
    return ByteString.copyFrom(Longs.toByteArray(number));
  }

  public static void checkFormat(int format) {
    if (format < 1 || format > FORMAT) {
      throw new IllegalStateException(
          "This release can't read format " + format + " of the ledger.");
    }
  }

  /** The history's readers see all of a command's changes or none. */
  private synchronized long applyWhole(LedgerCommand command) {
    synchronized (history) {
      long number = apply(command);
      // A command of format 1 must replay to the revision that the banks' copies have from it.
      if (command.getFormat() > 1) {
        schemas.review(
            members, Schemas.era(history.status()), command.getNow(), command.getFormat());
        history.change(
            history.status().toBuilder()
                .clearStanding()
                .clearSchemas()
                .clearBehind()
                .clearMembers()
                .addAllMembers(command.getFormat() > 5 ? members.live() : List.of())
                .setLosses(command.getFormat() > 3 ? members.losses() : 0)
                .addAllStanding(StandingQuestions.of(settings, history))
                .setScheduled(settings.hasSchedule())
                .addAllSchemas(schemas.listed())
                .putAllBehind(members.behind()));
      }
      if (command.getFormat() > 4
          && (command.hasLead() || command.hasSettings() || command.hasRetire())) {
        history.change(
            history.status().toBuilder()
                .clearExpectedBanks()
                .addAllExpectedBanks(Coverage.expected(members, history)));
      }
      return number;
    }
  }

  private long apply(LedgerCommand command) {
    if (!shutOutBy.isEmpty()
        || (command.hasLead() ? command.getTerm() < term : command.getTerm() != term || restored)) {
      throw new Refusal(DEPOSED);
    }
    long now = command.getNow();
    // The leader has checked this too, but a removal may have come between.
    if (command.getFormat() > 3
        && (command.hasStart() || command.hasCut())
        && !command.getRequestedBy().equals(OPERATOR)) {
      members.member(command.getRequestedBy());
    }
    switch (command.getKindCase()) {
      case START -> {
        return start(command);
      }
      case CUT -> {
        return cut(command.getCut(), command.getRequestedBy(), now, command.getFormat());
      }
      case LEAD -> lead(command);
      case REPORT -> members.report(command.getReport());
      case CLAIM -> members.claim(command.getClaim());
      case SHUT_OUT_BY -> shutOutBy = command.getShutOutBy();
      case PINNED -> pinned(command.getPinned());
      case HOLDS -> SnapshotRules.note(command.getHolds(), members, history);
      case ABANDON -> abandon(command.getAbandon());
      case RETIRE -> retire(command.getRetire());
      case SAVE -> saveRound(command.getSave());
      case COMMIT -> commit(command.getCommit(), now);
      case END -> end(command.getEnd(), now);
      case SETTINGS -> change(command.getSettings(), now, command.getFormat());
      case FIRE -> fire(command.getFire(), now, command.getFormat());
      case SPENT -> spendings.add(command.getRequestedBy(), command.getSpent());
      case MEET -> meet(command.getMeet(), now);
      case KIND_NOT_SET -> throw StateMachine.unknownCommand();
    }
    return 0;
  }

  private void lead(LedgerCommand command) {
    LedgerCommand.Lead lead = command.getLead();
    term = command.getTerm();
    boolean founds = history.ledgerId() == 0;
    if (founds) {
      history.found(lead.getLedgerId());
      schema = lead.getSchema();
    }
    for (int i = 0; i < lead.getBanksCount(); i++) {
      String bank = lead.getBanks(i);
      if (founds || command.getFormat() < 4 || members.find(bank).isPresent()) {
        members.seed(bank, i < lead.getAuthoritiesCount() ? lead.getAuthorities(i) : "");
      }
    }
    if (restored) {
      restored = false;
      resume(command.getNow(), command.getFormat());
    }
    if (command.getFormat() > 2) {
      authors.begin(lead.getLedgerId(), history.revision());
    }
    if (command.getFormat() > 4 && spendings.all().isEmpty()) {
      spendings.seed(history, command.getNow(), command.getFormat());
    }
    boolean upgrades = command.getFormat() > 1 && history.status().getRevision() == 0;
    if (upgrades) {
      history.snapshots(Integer.MAX_VALUE).stream()
          .filter(snapshot -> snapshot.getPositionsCount() > 0)
          .findFirst()
          .ifPresent(members::seed);
    }
    if (command.getFormat() > 3) {
      history.change(history.status().toBuilder().setUsualListed(history.isUsualListed()));
    }
  }

  /** The operator may have changed the members and the retention since the backup. */
  private void resume(long now, int format) {
    HistoryGaps.open(history, now, format);
    endAll(now);
    if (format > 3) {
      settings =
          settings.toBuilder()
              .setRetireFrom(now + RETENTION_GRACE.toMillis())
              .setHeld(true)
              .build();
      raiseSettingsVersion();
      unmet.clear();
      unmet.addAll(members.names());
      members.all().forEach(bank -> members.awaitLiveCopy(bank.getName()));
    }
  }

  private void meet(LedgerCommand.Meet meet, long now) {
    if (unmet.remove(meet.getBank()) && meet.getAheadAt() != 0) {
      HistoryGaps.widen(history, meet.getAheadAt());
      authors.forgetUpTo(history.revision());
      endAll(now);
    }
  }

  /** Ends what was under way in a backup, or in a gap. It may have ended otherwise elsewhere. */
  private void endAll(long now) {
    for (RunRecord run : history.running()) {
      end(
          LedgerCommand.End.newBuilder()
              .setRun(run.getQuestion().getRun())
              .setStatus(Status.INCOMPLETE)
              .setReason(HistoryGaps.REASON)
              .build(),
          now);
    }
    for (SnapshotRecord cutting : history.kept(State.CUTTING)) {
      abandon(
          LedgerCommand.Abandon.newBuilder()
              .setSnapshot(cutting.getVersion())
              .setReason(HistoryGaps.REASON)
              .build());
    }
  }

  /** A request's key as the history holds it. */
  public static String scoped(String requestedBy, String key) {
    if (key.isEmpty() || key.length() > MAX_KEY_CHARS) {
      throw new Refusal("A key has 1 to " + MAX_KEY_CHARS + " characters.");
    }
    return requestedBy + "/" + key;
  }

  private long cut(CutSnapshot cut, String requestedBy, long now, int format) {
    String key = scoped(requestedBy, cut.getKey());
    Optional<SnapshotRecord> earlier = history.snapshotWithKey(key);
    if (earlier.isPresent()) {
      return earlier.get().getVersion();
    }
    checkNotHeld(requestedBy);
    return newSnapshot(key, now, now + cut.getDeadlineMillis(), lastFeeds(format), List.of());
  }

  /** A later snapshot may lack what the last night waited for, and its lists must say so too. */
  private @Nullable Feeds lastFeeds(int format) {
    return settings.getNightRunsList().stream()
        .filter(_ -> format > 5 && settings.hasSchedule())
        .limit(1)
        .flatMap(id -> history.run(id).stream())
        .filter(RunRecord::hasFeeds)
        .map(night -> members.feeds(night.getFeeds().getDay()))
        .findFirst()
        .orElse(null);
  }

  private void checkNotHeld(String requestedBy) {
    if (settings.getHeld() && !requestedBy.equals(OPERATOR)) {
      throw new Refusal(HELD);
    }
  }

  private long newSnapshot(
      String key, long now, long deadline, @Nullable Feeds feeds, List<String> without) {
    long version = HistoryGaps.nextSnapshot(history);
    SnapshotRecord.Builder snapshot =
        SnapshotRecord.newBuilder()
            .setVersion(version)
            .setKey(key)
            .setRequestedAt(now)
            .setDeadline(deadline)
            .setSchemaVersion(schemas.forSnapshot())
            .addAllBanks(Coverage.less(members.names(), without))
            .addAllWithout(without);
    if (feeds != null) {
      snapshot.setFeeds(
          feeds.toBuilder().clearLate().addAllLate(Coverage.less(feeds.getLateList(), without)));
    }
    history.change(snapshot);
    return version;
  }

  private void pinned(LedgerCommand.Pinned pinned) {
    SnapshotRecord snapshot = snapshot(pinned.getSnapshot());
    if (pinned.getPositionsCount() != snapshot.getBanksCount()) {
      throw new Refusal("A snapshot needs one position from each bank.");
    }
    if (snapshot.getState() == State.CUTTING) {
      history.change(
          snapshot.toBuilder()
              .setState(State.READY)
              .addAllPositions(pinned.getPositionsList())
              .addAllStamps(pinned.getStampsList()));
      for (int i = 0; i < snapshot.getBanksCount(); i++) {
        members.pinned(snapshot.getBanks(i), pinned.getPositions(i));
      }
      unmet.retainAll(snapshot.getWithoutList());
    }
  }

  private void abandon(LedgerCommand.Abandon abandon) {
    SnapshotRecord snapshot = snapshot(abandon.getSnapshot());
    if (snapshot.getState() == State.CUTTING) {
      history.change(
          snapshot.toBuilder()
              .setState(State.ABANDONED)
              .addAllWaitingFor(abandon.getWaitingForList())
              .setReason(abandon.getReason()));
    }
  }

  private void retire(long version) {
    SnapshotRecord snapshot = snapshot(version);
    if (snapshot.getState() == State.CUTTING || isInUse(version)) {
      throw new Refusal("Snapshot " + version + " is still being cut or used by a run.");
    }
    if (snapshot.getState() == State.READY) {
      history.change(snapshot.toBuilder().setState(State.RETIRED));
      ForgottenSnapshots.noteRetired(snapshot, history);
    }
  }

  public boolean isInUse(long snapshot) {
    return history.running().stream()
        .map(RunRecord::getQuestion)
        .anyMatch(
            asked -> asked.getSnapshot() == snapshot || asked.getWindow().getAfter() == snapshot);
  }

  /** Refuses a question that is past a limit. */
  static void check(Question question) {
    Limits.check(question);
    if (question.hasNeighborsBefore() && question.getMethod() == Question.Method.CLASSIC) {
      throw new Refusal(
          "The classic method takes its candidates as neighbors, so it can't answer neighbors-before. Use the ladder.");
    }

    if (question.getBatch() < 0 || question.getBatch() > Limits.MAX_TOP) {
      throw new Refusal("batch must be between 1 and 100,000, not " + question.getBatch() + ".");
    }
    if (question.getMethod() == Question.Method.UNRECOGNIZED
        || question.getMethod() == Question.Method.SCORE) {
      throw new Refusal("The method must be ladder or classic.");
    }
  }

  /** Returns the number of the first run. There is one for each question. */
  private long start(LedgerCommand command) {
    StartRun start = command.getStart();
    String requestedBy = command.getRequestedBy();
    long now = command.getNow();
    int format = command.getFormat();
    String key = scoped(requestedBy, start.getKey());
    SequencedMap<String, Question> asked = Groups.asked(start, history, format);
    Optional<RunRecord> earlier = history.runWithKey(key);
    if (earlier.isPresent()) {
      Groups.requireSame(asked.values(), history.group(earlier.get()));
      return earlier.get().getQuestion().getRun();
    }
    for (Question each : asked.values()) {
      if (each.getMethod() == Question.Method.SCORE) {
        ScoreRules.checkStart(each, requestedBy, history);
      } else {
        check(each);
      }
      AuditRules.check(each, history);
      SnapshotRules.checkAfter(each, history);
    }
    Question question = asked.firstEntry().getValue();
    checkRoom(question, asked.size(), requestedBy, format);
    long version =
        ScoreRules.takesNewest(question) && servesAsNew(command.getUnchanged(), now)
            ? command.getUnchanged()
            : question.getSnapshot();
    checkNotHeld(requestedBy);
    if (format > 3
        && !requestedBy.equals(OPERATOR)
        && version != 0
        && !snapshot(version).getBanksList().contains(requestedBy)) {
      throw new Refusal("There is no snapshot " + version + " that holds " + requestedBy + ".");
    }
    if (version == 0) {
      Coverage.check(question, requestedBy, members.names());
    } else {
      SnapshotRules.checkRunnable(snapshot(version), question, requestedBy, members);
    }
    long deadline = now + start.getDeadlineMillis();
    SnapshotRecord snapshot =
        snapshot(
            version == 0
                ? newSnapshot(
                    "",
                    now,
                    deadline,
                    History.makesList(question) ? lastFeeds(format) : null,
                    question.getWithoutList())
                : version);
    long first = HistoryGaps.nextRun(history);
    long group = asked.size() > 1 ? first : 0;
    asked.forEach(
        (name, each) -> {
          RunRecord.Builder fresh =
              RunRecord.newBuilder()
                  .setKey(name.equals(asked.firstEntry().getKey()) ? key : key + "/" + name)
                  .setName(group == 0 ? "" : name)
                  .setRequestedBy(requestedBy)
                  .setRequestedAt(now)
                  .setDeadline(deadline)
                  .setOwnSnapshot(version == 0);
          file(fresh, name, each, snapshot, format);
          var _ = newRun(fresh, each.toBuilder().setGroup(group).build(), snapshot);
        });
    return first;
  }

  /** Whether a new snapshot would have the same banks and schema, and this one will be kept. */
  private boolean servesAsNew(long version, long now) {
    return history
        .snapshot(version)
        .filter(old -> old.getState() == State.READY && SnapshotRules.obstacle(old).isEmpty())
        .filter(old -> old.getBanksList().equals(members.names()))
        .filter(old -> old.getSchemaVersion() == schemas.forSnapshot())
        .filter(old -> now - old.getRequestedAt() < settings.getRetentionMillis() / 2)
        .isPresent();
  }

  /** Notes which standing question a run by hand asks, and in which night. */
  private void file(
      RunRecord.Builder fresh,
      String name,
      Question question,
      SnapshotRecord snapshot,
      int format) {
    settings.getSchedule().getQuestionsList().stream()
        .filter(standing -> StandingQuestions.fits(standing, question, snapshot.getRequestedAt()))
        .min(Comparator.comparing(standing -> !standing.getName().equals(name)))
        .ifPresent(fresh::setStanding);
    if (format > 3 && !fresh.getRequestedBy().equals(OPERATOR)) {
      // Noted now, so that all gateways judge it alike after the standing question has changed.
      fresh.setQuestion(question.toBuilder().setSnapshot(snapshot.getVersion()));
      fresh.setRoutine(history.isRoutine(fresh.build()));
    }
    if (format > 4) {
      Nights.stamp(
          fresh,
          question.toBuilder().setSnapshot(snapshot.getVersion()).build(),
          settings,
          history,
          format);
    }
  }

  /** Each bank's scores have places of their own, so that analysts keep nobody else waiting. */
  private void checkRoom(Question question, int runs, String requestedBy, int format) {
    if (format > 4 && ScoreRules.isScore(question)) {
      ScoreRules.checkRoom(requestedBy, history);
    } else if (runs
            + history.running().stream()
                .filter(run -> format < 5 || !ScoreRules.isScore(run.getQuestion()))
                .count()
        > MAX_RUNNING) {
      throw new Refusal("At most %d runs can be running at once.".formatted(MAX_RUNNING));
    }
  }

  private long newRun(RunRecord.Builder run, Question question, SnapshotRecord snapshot) {
    long id = HistoryGaps.nextRun(history);
    run.setQuestion(question.toBuilder().setRun(id).setSnapshot(snapshot.getVersion()));
    if (snapshot.hasFeeds()) {
      run.setFeeds(snapshot.getFeeds());
    }
    Coverage.less(snapshot.getBanksList(), question.getWithoutList())
        .forEach(b -> run.getTallyBuilder().addBanksBuilder().setBank(b));
    history.change(run);
    return id;
  }

  private void saveRound(LedgerCommand.Save save) {
    RunRecord run = run(save.getRun());
    if (run.getStatus() != Status.RUNNING) {
      return;
    }
    if (save.getRound() >= saved(save.getRun()).round()) {
      saved.put(save.getRun(), new Saved(save.getRound(), save.getTally()));
    }
  }

  private void commit(LedgerCommand.Commit commit, long now) {
    RunRecord run = run(commit.getRun());
    Question question = run.getQuestion();
    List<Entry> list = Stored.unpack(commit.getList());
    if (question.hasAudit()) {
      concludeAudit(run, list, commit, now);
      return;
    }
    if (RunResult.hasList(run) && run.getDigest().equals(Entry.digest(list))) {
      return;
    }
    CommitRules.require(run.getStatus() == Status.RUNNING, "its run has ended");
    String digest =
        CommitRules.check(
            run, snapshot(question.getSnapshot()), members, list, commit.getCertificatesList());
    CommitRules.require(
        history.answered(question).stream().allMatch(earlier -> earlier.getDigest().equals(digest)),
        "it differs from the committed list for the same snapshot and question");

    saved.remove(commit.getRun());
    history.commit(
        run.toBuilder()
            .setStatus(Coverage.isPartial(question) ? Status.PROVISIONAL : Status.COMMITTED)
            .setEndedAt(now)
            .setDigest(digest)
            .setTally(certifiedTally(commit)),
        commit.getList());
    if (history.status().hasUsualListed() && StandingQuestions.listsUsual(run(commit.getRun()))) {
      history.change(history.status().toBuilder().setUsualListed(true));
    }
  }

  private static RunTally certifiedTally(LedgerCommand.Commit commit) {
    RunTally.Builder tally = commit.getTally().toBuilder();
    for (BankTally.Builder bank : tally.getBanksBuilderList()) {
      commit.getCertificatesList().stream()
          .filter(certificate -> certificate.getBank().equals(bank.getBank()))
          .forEach(certificate -> certify(bank, certificate));
    }
    return tally.build();
  }

  private static void certify(BankTally.Builder bank, Certificate certificate) {
    bank.setRecords(certificate.getRecords())
        .setOwnDigest(certificate.getOwnDigest())
        .setOwnCutoff(certificate.getOwnCutoff())
        .setRecordsInWindow(certificate.getRecordsInWindow());
    if (certificate.hasLateness()) {
      bank.setLateness(certificate.getLateness());
    }
  }

  /** An audit's certificates cover only its suspects, so its list is compared and never kept. */
  private void concludeAudit(
      RunRecord audit, List<Entry> found, LedgerCommand.Commit commit, long now) {
    if (audit.getStatus() != Status.RUNNING) {
      return;
    }
    Question question = audit.getQuestion();
    RunRecord audited = run(question.getAudit().getRun());
    Optional<String> difference =
        AuditRules.difference(history.list(audited), found, Schema.from(schema))
            .or(() -> AuditRules.ownDifference(audited, commit.getCertificatesList()));
    if (difference.isEmpty()) {
      CommitRules.check(
          audit, snapshot(question.getSnapshot()), members, found, commit.getCertificatesList());
    }
    saved.remove(commit.getRun());
    history.change(
        audit.toBuilder()
            .setQuestion(History.brief(question))
            .setStatus(difference.isEmpty() ? Status.PASSED : Status.FAILED)
            .setReason(difference.orElse(""))
            .setEndedAt(now)
            .setTally(certifiedTally(commit)));
  }

  private void end(LedgerCommand.End end, long now) {
    if (List.of(Status.RUNNING, Status.COMMITTED, Status.PROVISIONAL, Status.PASSED)
        .contains(end.getStatus())) {
      throw new Refusal("A run can't end as " + RunJson.word(end.getStatus()) + " without a list.");
    }
    RunRecord run = run(end.getRun());
    if (run.getStatus() != Status.RUNNING) {
      return;
    }
    if (end.getStatus() == Status.SCORED) {
      ScoreRules.checkEnd(
          run, snapshot(run.getQuestion().getSnapshot()), members, end.getScoresList());
    }
    saved.remove(end.getRun());
    history.change(
        run.toBuilder()
            .setQuestion(History.brief(run.getQuestion()))
            .setStatus(end.getStatus())
            .setEndedAt(now)
            .addAllScores(end.getScoresList())
            .setReason(end.getReason())
            .addAllWaitingFor(end.getWaitingForList())
            .setTally(end.hasTally() ? end.getTally() : run.getTally()));
    long version = run.getQuestion().getSnapshot();
    if (run.getOwnSnapshot() && !isInUse(version)) {
      abandon(
          LedgerCommand.Abandon.newBuilder()
              .setSnapshot(version)
              .addAllWaitingFor(end.getWaitingForList())
              .build());
    }
  }

  private void change(ChangeSettings change, long now, int format) {
    if (settingsKeys.contains(change.getKey())) {
      return;
    }
    if ((change.hasIfVersion() && change.getIfVersion() != history.status().getSettingsVersion())
        || (change.hasIfLosses() && change.getIfLosses() != members.losses())) {
      throw new Refusal(OUTDATED);
    }
    if (change.hasIfNextAt() && change.getIfNextAt() != settings.getSchedule().getNextAt()) {
      throw new Refusal(NIGHT_BEGAN);
    }
    LedgerSettings.Builder next = settings.toBuilder();
    switch (change.getChangeCase()) {
      case RETENTION_MILLIS ->
          next.setRetentionMillis(change.getRetentionMillis()).clearRetireFrom();
      case SCHEDULE ->
          next.setHeld(settings.getHeld() && format > 5 && !change.getResumes())
              .setSchedule(
                  format > 3
                      ? change.getSchedule()
                      : replacing(settings.getSchedule(), change.getSchedule()));
      case NO_SCHEDULE -> next.clearSchedule();
      case RESUME -> next.clearHeld();
      case ADMIT -> admit(change.getAdmit(), format);
      case REMOVE -> remove(change.getRemove(), format);
      case ACCEPT_LOSS -> members.acceptLoss(change.getAcceptLoss());
      case TAKE_OVER -> takeOver(change.getTakeOver(), format);
      case SCHEMA -> schemas.announce(change.getSchema(), schema, now, format);
      case CHANGE_NOT_SET -> throw new Refusal("Name a setting to change.");
    }
    if (next.getRetentionMillis() < 1000) {
      throw new Refusal("Snapshots must be kept for at least a second.");
    }
    settings = next.build();
    settingsKeys.add(change.getKey());
    if (settingsKeys.size() > SETTINGS_KEYS_KEPT) {
      settingsKeys.removeFirst();
    }
    if (format > 3) {
      raiseSettingsVersion();
    }
  }

  /** During the hold the operator repeats admissions that the backup lacks. */
  private void admit(AdmitBank admit, int format) {
    String bank = admit.getName();
    boolean unknown = members.find(bank).isEmpty();
    boolean joins = !members.names().contains(bank);
    members.admit(admit, format);
    if (joins && format > 5) {
      schemas.noteJoining(bank);
    }
    if (!settings.getHeld()) {
      return;
    }
    if (unknown) {
      members.awaitLiveCopy(bank);
    }
    long restoredAt = history.status().getGapsList().getLast().getLastSnapshot();
    if (joins
        && !unmet.contains(bank)
        && history.snapshots(Integer.MAX_VALUE).stream()
            .noneMatch(cut -> cut.getVersion() > restoredAt && cut.getPositionsCount() > 0)) {
      unmet.add(bank);
    }
    spoil(
        snapshot -> snapshot.getVersion() > restoredAt && !snapshot.getBanksList().contains(bank),
        bank,
        bank + " was added after the snapshot was cut, while the ledger's restore was under way.");
  }

  /** One that was repeated later passes for a new bank's, but a new bank has nothing to restore. */
  private void takeOver(TakeOver word, int format) {
    boolean unloaded = members.member(word.getBank()).getProgress().getHighest() == 0;
    members.takeOver(word, format > 3 && unloaded && history.status().getGapsCount() > 0);
  }

  /** It is a revision, because a restore doesn't set those back. */
  private void raiseSettingsVersion() {
    history.change(history.status().toBuilder().setSettingsVersion(history.revision() + 1));
  }

  /** Before format 5, a ready snapshot could not be run again after the bank's return. */
  private void remove(String bank, int format) {
    members.remove(bank);
    spoil(
        snapshot ->
            snapshot.getBanksList().contains(bank)
                && (format < 5 || snapshot.getState() == State.CUTTING),
        bank,
        SnapshotRules.left(List.of(bank)));
    if (format > 4) {
      SnapshotRules.noteLeft(bank, history);
    }
  }

  /** The runs on these snapshots are ended by their drivers, which have their counts. */
  private void spoil(Predicate<SnapshotRecord> which, String bank, String reason) {
    for (State state : List.of(State.CUTTING, State.READY)) {
      for (SnapshotRecord snapshot : history.kept(state)) {
        if (which.test(snapshot) && snapshot.getReason().isEmpty()) {
          history.change(
              snapshot.toBuilder()
                  .setState(state == State.CUTTING ? State.ABANDONED : state)
                  .addWaitingFor(bank)
                  .setReason(reason));
        }
      }
    }
  }

  /** Before format 4, the ledger and not the leader kept a night that was waiting for feeds. */
  private static NightlySchedule replacing(NightlySchedule old, NightlySchedule next) {
    return !old.getWaitUntil().isEmpty()
            && old.getTime().equals(next.getTime())
            && old.getZone().equals(next.getZone())
        ? next.toBuilder().setNextAt(old.getNextAt()).build()
        : next;
  }

  /** Starts the night's runs and moves the schedule on in one step, so that it fires once. */
  private void fire(LedgerCommand.Fire fire, long now, int format) {
    NightlySchedule schedule = settings.getSchedule();
    if (!settings.hasSchedule()
        || schedule.getNextAt() != fire.getDueAt()
        || (fire.hasBasis() && !fire.getBasis().equals(schedule))) {
      return;
    }
    Feeds feeds = fire.getFeedDay().isEmpty() ? null : members.feeds(fire.getFeedDay());
    // The leader saw every feed complete, but a bank was admitted or put back before this entry.
    if (feeds != null && feeds.getLateCount() > 0 && now < fire.getWaitsUntil()) {
      return;
    }
    long deadline = Nightly.deadline(schedule, fire, now);
    if (settings.getHeld() && now < deadline) {
      return;
    }
    NightlySchedule.Builder next =
        schedule.toBuilder()
            .setNextAt(fire.getNextAt())
            .clearQuestions()
            .addAllQuestions(fire.getQuestionsList());
    settings = settings.toBuilder().setSchedule(next).build();
    SnapshotRecord snapshot = snapshot(newSnapshot("", now, deadline, feeds, List.of()));
    List<Long> runs = new ArrayList<>();
    List<StandingQuestion> questions = StandingQuestions.of(settings, history);
    long group = format > 4 && questions.size() > 1 ? HistoryGaps.nextRun(history) : 0;
    Question how = schedule.getQuestion().toBuilder().setGroup(group).build();
    for (StandingQuestion standing : questions) {
      RunRecord.Builder run =
          RunRecord.newBuilder()
              .setKey(Nightly.key(fire.getDueAt(), standing.getName()))
              .setName(group == 0 ? "" : standing.getName())
              .setRequestedBy(SCHEDULE)
              .setRequestedAt(now)
              .setDeadline(deadline)
              .setOwnSnapshot(true);
      if (!standing.getName().isEmpty()) {
        run.setStanding(standing);
      }
      if (format > 4) {
        run.setNight(snapshot.getVersion()).setScheduledNight(true);
      }
      runs.add(newRun(run, StandingQuestions.ask(standing, how), snapshot));
    }
    if (format > 4) {
      settings = settings.toBuilder().clearNightRuns().addAllNightRuns(runs).build();
    }
    if (now >= deadline) {
      var missed =
          LedgerCommand.End.newBuilder()
              .setStatus(Status.INCOMPLETE)
              .setReason(
                  settings.getHeld()
                      ? HELD
                      : "No coordinator led between the scheduled time, "
                          + Instant.ofEpochMilli(fire.getDueAt())
                          + ", and the deadline.");
      runs.forEach(run -> end(missed.setRun(run).build(), now));
    }
  }

  @Override
  public synchronized ByteString save() {
    LedgerState.Builder state =
        LedgerState.newBuilder()
            .setFormat(FORMAT)
            .setTerm(term)
            .setRestored(restored)
            .addAllAuthors(authors.all())
            .setShutOutBy(shutOutBy)
            .addAllUnmet(unmet)
            .setSchema(schema)
            .addAllMembers(members.all())
            .setSettings(settings)
            .putAllSpendings(spendings.all())
            .addAllSettingsKeys(settingsKeys)
            .setHistory(history.saveRecent())
            .setIndex(history.saveIndex());
    saved.forEach(
        (run, work) ->
            state.addSavedBuilder().setRun(run).setRound(work.round()).setTally(work.tally()));

    return state.build().toByteString();
  }

  @Override
  public synchronized void requireEmpty() {
    if (!history.running().isEmpty() || history.hasCutSnapshot()) {
      throw new Refusal(
          "This ledger holds snapshots or a running run. Only coordinators that were emptied can be restored. If these were, end the run with aloof cancel.");
    }
  }

  @Override
  public synchronized ByteString merge(ByteString backup) {
    LedgerState state = Stored.parse(LedgerState.parser(), backup);
    checkFormat(state.getFormat());
    return state.toBuilder()
        .setTerm(term)
        .setRestored(true)
        .clearAuthors()
        .clearShutOutBy()
        .build()
        .toByteString();
  }

  @Override
  public void restore(ByteString bytes) {
    replace(Stored.parse(LedgerState.parser(), bytes));
    changed.run();
  }

  private synchronized void replace(LedgerState state) {
    checkFormat(state.getFormat());
    saved.clear();
    settingsKeys.clear();
    term = state.getTerm();
    restored = state.getRestored();
    authors.restore(state.getAuthorsList());
    shutOutBy = state.getShutOutBy();
    unmet.clear();
    unmet.addAll(state.getUnmetList());
    schema = state.getSchema();
    members.restore(state.getMembersList());
    state.getBanksList().forEach(bank -> members.seed(bank, ""));
    settings = state.getSettings();
    spendings.restore(state.getSpendingsMap());
    settingsKeys.addAll(state.getSettingsKeysList());
    history.restore(state.getHistory(), state.getIndex());
    schemas.restore(history.status().getSchemasList());
    state.getSavedList().forEach(this::saveRound);
  }
}
