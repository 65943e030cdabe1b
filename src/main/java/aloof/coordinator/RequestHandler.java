package aloof.coordinator;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.AuditRules;
import aloof.ledger.Coverage;
import aloof.ledger.Ledger;
import aloof.ledger.Nightly;
import aloof.ledger.Records;
import aloof.ledger.ScoreRules;
import aloof.ledger.StandingQuestions;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.ConsortiumOverview;
import aloof.proto.ConsortiumStatus;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.LedgerCommand;
import aloof.proto.LedgerSettings;
import aloof.proto.NightlySchedule;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.TakeOver;
import aloof.rpc.Authority;
import aloof.rpc.Pem;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Answers what operators and banks ask of the leader. */
final class RequestHandler {

  private static final Duration WATCH = Duration.ofMillis(500);
  private static final Duration COPY_WAIT = Duration.ofSeconds(1);

  private static final int MAX_LISTED = 10_000;

  /** Every bank lists each kept snapshot in the part of its catalog that all its nodes follow. */
  static final int MAX_KEPT_FOR_MEMBERS = 10_000;

  private final String coordinator;
  private final Leader leader;
  private final LeaderTerm lead;
  private final Ledger ledger;

  RequestHandler(String coordinator, Leader leader) {
    this.coordinator = coordinator;
    this.leader = leader;
    this.lead = leader.lead;
    this.ledger = lead.ledger;
  }

  /**
   * @param asker {@link Ledger#OPERATOR} or a bank's name
   */
  LeaderReply answer(String asker, boolean operator, LeaderRequest request) {
    if (!operator
        && (request.hasSettings()
            || request.hasRetire()
            || AuditRules.isAudit(request.getStart().getQuestion()))) {
      throw new Refusal("Only the consortium's operator may do this.");
    }
    long unchanged =
        ScoreRules.takesNewest(request.getStart().getQuestion()) ? leader.unchangedSnapshot() : 0;
    if (!operator) {
      ledger.members().member(asker);
      if (unchanged == 0) {
        requireRoom(asker, request);
      }
    }
    LedgerCommand.Builder command = LeaderTerm.command().setRequestedBy(asker);
    LeaderReply.Builder reply = LeaderReply.newBuilder();
    switch (request.getKindCase()) {
      case START ->
          lead.history
              .group(
                  known(lead.write(command.setStart(request.getStart()).setUnchanged(unchanged))))
              .forEach(run -> reply.addRuns(live(run)));
      case WATCH_RUN -> watchRun(request.getWatchRun()).ifPresent(run -> withList(reply, run));
      case RESULT -> result(request.getResult()).ifPresent(run -> withList(reply, run));
      case LATEST_OF -> {
        lead.catchUp();
        lead.history
            .latest(StandingQuestions.named(lead.history.standing(), request.getLatestOf()))
            .ifPresent(run -> withList(reply, run));
      }
      case TIMELINE -> {
        lead.catchUp();
        RunRecord run = live(ledger.run(request.getTimeline()));
        if (!operator && !Records.covers(run, asker)) {
          throw new Refusal("There is no run " + request.getTimeline() + ".");
        }
        reply.addRuns(run).setTimeline(leader.timelines.read(run));
      }
      case CANCEL -> reply.addRuns(cancel(request.getCancel(), asker, operator));
      case RUNS -> {
        lead.catchUp();
        lead.history.listed(limit(request.getRuns())).forEach(run -> reply.addRuns(live(run)));
      }
      case CUT -> reply.addSnapshots(awaitCut(lead.write(command.setCut(request.getCut()))));
      case WATCH_SNAPSHOT ->
          watchSnapshot(request.getWatchSnapshot()).ifPresent(reply::addSnapshots);
      case SNAPSHOTS -> {
        lead.catchUp();
        reply.addAllSnapshots(lead.history.snapshots(limit(request.getSnapshots())));
      }
      case RETIRE -> lead.write(command.setRetire(request.getRetire()));
      case SETTINGS -> {
        change(command.setSettings(planned(request.getSettings())));
        // Whoever made the change will next look for it at a bank.
        long revision = lead.history.revision();
        lead.changed.until(() -> leader.isCopied(revision), COPY_WAIT);
        reply.setOverview(overview());
      }
      case OVERVIEW -> reply.setOverview(overview());
      case KIND_NOT_SET -> throw new Refusal("The coordinator does not know this request.");
    }
    return operator ? reply.build() : forBank(asker, request, reply);
  }

  /** The operator and the schedule are never refused, so that no member can cost them a list. */
  private void requireRoom(String bank, LeaderRequest request) {
    int kept =
        lead.history.kept(SnapshotRecord.State.READY).size()
            + lead.history.kept(SnapshotRecord.State.CUTTING).size();
    if (kept >= MAX_KEPT_FOR_MEMBERS && cutsAnew(bank, request)) {
      throw new Refusal(
          "The banks keep 10,000 snapshots, so a member can cut no more. Name one of them, or ask the operator to shorten the retention.");
    }
  }

  private boolean cutsAnew(String bank, LeaderRequest request) {
    if (request.hasCut()) {
      return lead.history.snapshotWithKey(Ledger.scoped(bank, request.getCut().getKey())).isEmpty();
    }
    return request.hasStart()
        && request.getStart().getQuestion().getSnapshot() == 0
        && lead.history.runWithKey(Ledger.scoped(bank, request.getStart().getKey())).isEmpty();
  }

  /** A bank hears only of the runs and snapshots that cover it. */
  private static LeaderReply forBank(
      String bank, LeaderRequest request, LeaderReply.Builder reply) {
    List<RunRecord> runs = covering(bank, reply.getRunsList());
    List<SnapshotRecord> snapshots = covering(bank, reply.getSnapshotsList());
    if (runs.isEmpty()) {
      if (request.getResult() > 0) {
        throw new Refusal("There is no run " + request.getResult() + ".");
      }
      reply.clearList().clearTextIds();
    }
    if (reply.hasOverview()) {
      List<RunRecord> running = covering(bank, reply.getOverview().getRunningList());
      reply.getOverviewBuilder().clearRunning().addAllRunning(running);
    }
    return reply.clearRuns().addAllRuns(runs).clearSnapshots().addAllSnapshots(snapshots).build();
  }

  private static <R extends Message> List<R> covering(String bank, List<R> records) {
    return records.stream().filter(record -> Records.covers(record, bank)).toList();
  }

  private void change(LedgerCommand.Builder command) {
    try {
      lead.write(command);
    } catch (Refusal e) {
      // The client asks again, and the schedule is worked out anew.
      throw Ledger.NIGHT_BEGAN.equals(e.getMessage()) ? new Unavailable(Ledger.NIGHT_BEGAN, e) : e;
    }
  }

  private static int limit(int asked) {
    if (asked < 1 || asked > MAX_LISTED) {
      throw new Refusal("The limit must be between 1 and 10,000, not " + asked + ".");
    }
    return asked;
  }

  /** A stale leader may lack a run, so it catches up before it denies one. */
  private RunRecord known(long run) {
    if (lead.history.run(run).isEmpty()) {
      lead.catchUp();
    }
    return ledger.run(run);
  }

  private RunRecord live(RunRecord run) {
    long id = run.getQuestion().getRun();
    return Coverage.withAbsent(
        run.getStatus() == RunRecord.Status.RUNNING
            ? leader.driver(id).map(RunDriver::live).orElseGet(() -> ledger.run(id))
            : run,
        lead.history);
  }

  private void withList(LeaderReply.Builder reply, RunRecord run) {
    RunRecord latest = live(run);
    reply
        .addRuns(latest)
        .setList(lead.history.packedList(latest))
        .setTextIds(ledger.schema().getTextIds());
  }

  private Optional<RunRecord> result(long run) {
    lead.catchUp();
    if (run == ConsortiumClient.COMMITTED_LAST) {
      return lead.history.committedLast();
    }
    return run == 0 ? lead.history.latest() : Optional.of(ledger.run(run));
  }

  /** Empty if the ledger has lost it since it was asked for. */
  private Optional<RunRecord> watchRun(long id) {
    if (lead.history.run(id).isEmpty()) {
      lead.catchUp();
    }
    lead.changed.until(() -> !lead.history.isRunning(id), WATCH);
    Optional<RunRecord> run = lead.history.run(id);
    if (run.isPresent() && run.get().getStatus() != RunRecord.Status.RUNNING) {
      // Whoever is told that a run has ended will next look for it at a bank.
      long revision = lead.history.revision();
      lead.changed.until(() -> leader.isCopied(revision), COPY_WAIT);
    }
    return run;
  }

  private Optional<SnapshotRecord> watchSnapshot(long version) {
    if (lead.history.snapshot(version).isEmpty()) {
      lead.catchUp();
    }
    return lead.history.snapshot(version).map(_ -> awaitCut(version));
  }

  private SnapshotRecord awaitCut(long version) {
    lead.changed.until(
        () -> ledger.snapshot(version).getState() != SnapshotRecord.State.CUTTING, WATCH);
    return ledger.snapshot(version);
  }

  private RunRecord cancel(long id, String asker, boolean operator) {
    String starter = known(id).getRequestedBy();
    if (!operator && !asker.equals(starter)) {
      throw new Refusal("Only the operator, or the bank that started a run, may cancel it.");
    }
    String by = operator ? "The operator" : asker;
    leader
        .driver(id)
        .ifPresent(
            driver ->
                driver.end(
                    RunRecord.Status.CANCELLED, by + " cancelled the run.", driver.waitingFor()));
    if (lead.history.isRunning(id)) {
      lead.catchUp();
    }
    return ledger.run(id);
  }

  /** Refuses what the ledger can't judge by itself, and works out a schedule's first night. */
  private ChangeSettings planned(ChangeSettings change) {
    if (change.hasAdmit() && !change.getAdmit().getAuthority().isEmpty()) {
      AdmitBank admit = change.getAdmit();
      if (!Pem.parseCertificates(admit.getAuthority()).stream()
          .allMatch(each -> Authority.bankOf(each).equals(admit.getName()))) {
        throw new Refusal("That is not the authority of " + admit.getName() + ".");
      }
      // The ledger asks this only of members, and a removal must be no way around it.
      if (!admit.getReplace()
          && ledger
              .members()
              .find(admit.getName())
              .filter(bank -> bank.getLeft() && !bank.getAuthority().equals(admit.getAuthority()))
              .isPresent()) {
        throw new Refusal(
            admit.getName()
                + " was a member with another authority. Give --replace to trust this one in its place.");
      }
    }
    if (change.hasTakeOver()) {
      TakeOver word = change.getTakeOver();
      BankSession line =
          leader.line(ledger.members().member(word.getBank()).getName()).orElseThrow();
      return change.toBuilder().setTakeOver(line.fence.complete(word, line.open())).build();
    }
    NightlySchedule old = ledger.settings().getSchedule();
    return change.hasSchedule()
        ? change.toBuilder()
            .setSchedule(
                Nightly.planned(
                    new ScheduleConsent(ledger).withDefaults(change.getSchedule()),
                    old,
                    lead.history,
                    lead.now()))
            .setIfNextAt(old.getNextAt())
            .build()
        : change;
  }

  private ConsortiumOverview overview() {
    // Before the status, which says of a linked bank whether it is behind.
    List<String> unreachable = leader.unreachable();
    // Before the settings, so that a change to them never names a later version than theirs.
    ConsortiumStatus status = lead.history.status();
    LedgerSettings settings = ledger.settings();
    ConsortiumOverview.Builder overview = ConsortiumOverview.newBuilder();
    if (!settings.getSchedule().getWaitUntil().isEmpty()) {
      overview.setFeeds(ledger.members().feeds(Nightly.next(settings.getSchedule()).getFeedDay()));
    }
    return overview
        .setLeader(coordinator)
        .addAllBanks(ledger.members().names())
        .addAllUnreachable(unreachable)
        .setSettings(settings)
        .putAllLateSkipped(new ScheduleConsent(ledger).lateSkipped(settings.getSchedule()))
        .setFoundingSchema(ledger.schema())
        .setStatus(status)
        .addAllRunning(lead.history.running().stream().map(this::live).toList())
        .build();
  }
}
