package aloof.gateway;

import aloof.ledger.Coverage;
import aloof.ledger.History;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.ledger.Stored;
import aloof.ledger.UnlistedHours;
import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.proto.BankTally;
import aloof.proto.OwnListCommand;
import aloof.proto.OwnListReply;
import aloof.proto.OwnListRequest;
import aloof.proto.PackedList;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.raft.BulkFiles;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.solve.bank.OwnLists;
import aloof.task.Scheduler;
import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A bank's own lists, in its Raft log and so in its backups. Each is a file under its salted
 * digest, which is all that the ledger has of it. A bank has one salt for good, so a rerun or an
 * audit that finds the same list gives the same digest.
 */
public final class OwnListStore implements OwnLists, StateMachine {
  public static final Method<OwnListRequest, OwnListReply> READ =
      new Method<>(
          "gateway.OwnList",
          OwnListRequest.getDefaultInstance(),
          OwnListReply.getDefaultInstance(),
          Set.of(Role.CLIENT),
          /* ownOnly= */ Set.of(Role.CLIENT));

  private static final String NAME = "own-lists";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final String bank;
  private final ReplicatedLog log;
  private final BulkFiles files;
  private final History history;
  private final Scheduler scheduler;
  private ByteString salt = ByteString.EMPTY;

  OwnListStore(String bank, ReplicatedLog log, History history, Scheduler scheduler) {
    this.bank = bank;
    this.log = log;
    this.history = history;
    this.scheduler = scheduler;
    files = log.files(NAME);
  }

  @Override
  public String keep(long run, List<Entry> list, List<Integer> late) {
    ByteBuffer random =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(scheduler.randomLong())
            .putLong(scheduler.randomLong());
    var command =
        OwnListCommand.newBuilder()
            .setSalt(ByteString.copyFrom(random.array()))
            .setList(Stored.pack(list).toBuilder().addAllLate(late));
    return log.submit(this, FeatureLevel.FIFTH, command.build().toByteString(), TIMEOUT)
        .toStringUtf8();
  }

  @Override
  public Optional<List<Entry>> of(long run) {
    return history.run(run).flatMap(this::find);
  }

  /** Empty if the run has none, or the bank has lost it. */
  public Optional<List<Entry>> find(RunRecord run) {
    return packed(run).map(Stored::unpack);
  }

  /** The places of that list's late records. */
  public List<Integer> latePlaces(RunRecord run) {
    return packed(run).map(PackedList::getLateList).orElse(List.of());
  }

  private Optional<PackedList> packed(RunRecord run) {
    return digest(run).flatMap(files::read).map(bytes -> Stored.parse(PackedList.parser(), bytes));
  }

  public boolean isLost(RunRecord run) {
    return digest(run).filter(digest -> !files.contains(digest)).isPresent();
  }

  private Optional<String> digest(RunRecord run) {
    return run.getTally().getBanksList().stream()
        .filter(tally -> tally.getBank().equals(bank) && !tally.getOwnDigest().isEmpty())
        .map(BankTally::getOwnDigest)
        .findFirst();
  }

  /** Why {@link #find} has nothing for a run that has a list. */
  public String whyMissing(RunRecord run) {
    long id = run.getQuestion().getRun();
    return digest(run).isEmpty()
        ? "Run %d has no list for each bank. Ask for one with per-bank.".formatted(id)
        : "%s has lost its own list of run %d with its data. Ask the same question again: on snapshot %d if that is still ready, or else on a new one."
            .formatted(bank, id, run.getQuestion().getSnapshot());
  }

  OwnListReply read(OwnListRequest request, UnaryOperator<List<Entry>> atHome) {
    log.catchUp(TIMEOUT);
    RunRecord run =
        request.hasRun()
            ? history
                .run(request.getRun())
                .orElseThrow(() -> new Refusal(bank + " knows of no run " + request.getRun() + "."))
            : latest(request);
    var reply =
        OwnListReply.newBuilder()
            .setRun(Coverage.withAbsent(UnlistedHours.lessForgotten(run, history), history));
    if (RunResult.hasList(run)) {
      reply.setList(
          Stored.pack(find(run).map(atHome).orElseThrow(() -> new Refusal(whyMissing(run))))
              .toBuilder()
              .addAllLate(latePlaces(run)));
    }
    return reply.build();
  }

  private RunRecord latest(OwnListRequest request) {
    List<StandingQuestion> all = history.standing();
    StandingQuestion question =
        request.hasLatestOf()
            ? StandingQuestions.named(all, request.getLatestOf())
            : all.stream()
                .filter(each -> each.getPerBank() > 0)
                .findFirst()
                .orElse(StandingQuestions.main(all));
    return history
        .latest(question)
        .orElseThrow(() -> new Refusal(StandingQuestions.noList(question)));
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteString apply(long index, ByteString bytes) {
    OwnListCommand command = Stored.parse(OwnListCommand.parser(), bytes);
    salt = salt.isEmpty() ? command.getSalt() : salt;
    List<Integer> late = command.getList().getLateList();
    // Two questions may have one list, with other records late.
    String content = Entry.digest(Stored.unpack(command.getList())) + Joiner.on(',').join(late);
    String digest =
        Hashing.hmacSha256(salt.toByteArray())
            .hashString(content, StandardCharsets.UTF_8)
            .toString();
    if (!files.contains(digest)) {
      files.put(digest, command.getList().toByteString());
    }
    return ByteString.copyFromUtf8(digest);
  }

  @Override
  public ByteString save() {
    return OwnListCommand.newBuilder().setSalt(salt).build().toByteString();
  }

  @Override
  public void restore(ByteString saved) {
    salt = Stored.parse(OwnListCommand.parser(), saved).getSalt();
  }
}
