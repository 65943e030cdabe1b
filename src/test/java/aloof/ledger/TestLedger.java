package aloof.ledger;

import aloof.coordinator.LeaderTerm;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StartRun;
import aloof.raft.MemoryFiles;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A ledger of the banks a and b, with the test as its leader and its clock. */
public final class TestLedger {
  public final Ledger ledger;
  public final History history;
  long now;
  private long term;
  private int keys;

  public TestLedger() {
    this(new MemoryFiles());
  }

  public TestLedger(MemoryFiles files) {
    ledger = new Ledger(files, () -> {});
    history = ledger.history();
    at("2027-03-01T12:00:00Z");
    lead("a", "b");
  }

  public long now() {
    return now;
  }

  void at(String time) {
    now = Instant.parse(time).toEpochMilli();
  }

  long apply(LedgerCommand.Builder command) {
    if (command.getRequestedBy().isEmpty()) {
      command.setRequestedBy(Ledger.OPERATOR);
    }
    command.setFormat(Ledger.FORMAT).setTerm(term).setNow(now);
    long number = ledger.apply(1, command.build().toByteString()).asReadOnlyByteBuffer().getLong();
    ledger.restore(ledger.save());
    return number;
  }

  void lead(String... banks) {
    term++;
    apply(
        LeaderTerm.command()
            .setLead(
                LedgerCommand.Lead.newBuilder()
                    .setLedgerId(term)
                    .setSchema(Schema.numbered(1, false).toMessage())
                    .addAllBanks(List.of(banks))));
  }

  void restore(ByteString backup) {
    ledger.restore(ledger.merge(backup));
    lead("a", "b");
  }

  void change(ChangeSettings.Builder change) {
    apply(LeaderTerm.command().setSettings(change.setKey("key" + keys++)));
  }

  void admit(String bank) {
    change(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(bank)));
  }

  /** Puts a second version of the schema in force. */
  public void rescale() {
    var schema = Schema.numbered(1, false).toMessage().toBuilder().setScales(0, 0.5);
    change(ChangeSettings.newBuilder().setSchema(schema));
    for (String bank : List.of("a", "b")) {
      var report = LedgerCommand.Report.newBuilder().setBank(bank);
      report.getReportBuilder().getSchemaBuilder().setVersion(2).setReady(true);
      apply(LeaderTerm.command().setReport(report));
    }
  }

  public static Question.Builder top(int top) {
    return Question.newBuilder().setTop(top).setNeighbors(50);
  }

  public long start(String by, Question.Builder question) {
    return start(by, StartRun.newBuilder().setQuestion(question));
  }

  long start(String by, StartRun.Builder start) {
    start.setKey("key" + keys++).setDeadlineMillis(1000);
    return apply(LeaderTerm.command().setRequestedBy(by).setStart(start));
  }

  /** Schedules a question, and begins its next night. */
  public long night(Question.Builder question) {
    var schedule =
        NightlySchedule.newBuilder().setNextAt(++now).setDeadlineMillis(1000).setQuestion(question);
    change(ChangeSettings.newBuilder().setSchedule(schedule));
    var fire = LedgerCommand.Fire.newBuilder().setDueAt(now).setNextAt(now + 1);
    apply(LeaderTerm.command().setFire(fire));
    return history.runs(1).getFirst().getQuestion().getRun();
  }

  public long end(long run, RunRecord.Status status) {
    return end(run, status, "");
  }

  public long end(long run, RunRecord.Status status, String reason) {
    var end = LedgerCommand.End.newBuilder().setRun(run).setStatus(status).setReason(reason);
    apply(LeaderTerm.command().setEnd(end));
    return run;
  }

  void pin(long snapshot) {
    var pinned = LedgerCommand.Pinned.newBuilder().setSnapshot(snapshot);
    LongStream.range(0, ledger.snapshot(snapshot).getBanksCount())
        .forEach(seat -> pinned.addPositions(4 + seat));
    apply(LeaderTerm.command().setPinned(pinned));
  }

  public long commit(long run) {
    return commit(run, 5000, Coverage.banks(ledger.run(run)));
  }

  long commit(long run, double firstScore, List<String> certifiers) {
    Question question = ledger.run(run).getQuestion();
    pin(question.getSnapshot());
    String first = Coverage.banks(ledger.run(run)).getFirst();
    List<Entry> list =
        IntStream.range(0, question.getTop())
            .mapToObj(id -> new Entry(first, RecordId.of(id), firstScore - id))
            .toList();
    var commit = LedgerCommand.Commit.newBuilder().setRun(run).setList(Stored.pack(list));
    commit.setTally(ledger.run(run).getTally());
    for (String bank : certifiers) {
      var certificate =
          commit
              .addCertificatesBuilder()
              .setBank(bank)
              .setRun(run)
              .setSnapshot(question.getSnapshot())
              .setDigest(Entry.digest(list))
              .setRecords(5000);
      if (question.getPerBank() > 0) {
        certificate.setOwnDigest("own").setOwnLength(question.getPerBank());
      }
      if (question.hasWindow()) {
        certificate.setWindow(question.getWindow()).setRecordsInWindow(5000);
      }
    }
    apply(LeaderTerm.command().setCommit(commit));
    return run;
  }

  /** So many of a bank's small runs that all before them are archived. */
  public void crowd() {
    for (int i = 0; i < 205; i++) {
      end(start("a", top(1)), RunRecord.Status.REFUSED);
    }
  }
}
