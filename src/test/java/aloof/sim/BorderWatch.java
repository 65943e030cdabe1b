package aloof.sim;

import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.proto.Candidates;
import aloof.proto.FromBank;
import aloof.proto.LedgerCommand;
import aloof.proto.News;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.sim.World.Site;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Watches records leave their banks. Each must be in its bank's log first, within the cap over all
 * runs and counted in the run's report, and only completed rounds may let more out.
 */
final class BorderWatch implements World.Tap {
  private static final class Run {
    final Map<String, Set<RecordId>> left = new HashMap<>();
    final Map<String, Set<ByteString>> arrived = new HashMap<>();
    int savedRound;
    boolean roundCompleted;
    int leftByLastRound;

    void completeRound() {
      roundCompleted = true;
      leftByLastRound = total();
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
  private final Map<Long, Question> questionOfAttempt = new HashMap<>();
  private final Map<Long, Integer> verdictsOfAttempt = new HashMap<>();
  private final Map<Long, Run> runs = new HashMap<>();

  BorderWatch(World world) {
    this.sim = world.sim;
    this.world = world;
    world.taps.add(this);
    world.ledger.observe((_, command, _) -> applied(command));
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
  }

  private Run run(long id) {
    return runs.computeIfAbsent(id, _ -> new Run());
  }

  @Override
  public void entering(Site site, ToBank message) {
    if (message.hasSolve()) {
      News news = message.getSolve().getNews();
      Question question = message.getSolve().getQuestion();
      Run run = run(question.getRun());
      questionOfAttempt.put(news.getAttempt(), question);
      // A round that changes no entry is saved later or never, but shows in its verdicts.
      int verdicts = news.getFirstVerdict() + news.getVerdictsCount();
      if (verdicts > verdictsOfAttempt.getOrDefault(news.getAttempt(), 0)) {
        verdictsOfAttempt.put(news.getAttempt(), verdicts);
        run.completeRound();
      }
    }
  }

  @Override
  public void leaving(Site site, FromBank message) {
    Candidates candidates = message.getSolved().getDisclose().getCandidates();
    if (candidates.getIdsCount() == 0) {
      return;
    }
    Question question = questionOfAttempt.get(message.getSolved().getAttempt());
    Run run = run(question.getRun());
    Set<RecordId> left = run.left(site.name);
    Set<RecordId> logged =
        site.gateways.values().stream()
            .flatMap(gateway -> gateway.privacy().limits().ids(question.getRun()).stream())
            .collect(Collectors.toSet());
    for (ByteString bytes : candidates.getIdsList()) {
      RecordId id = new RecordId(bytes);
      sim.check(logged.contains(id), "A record left %s before it was logged", site.name);
      left.add(id);
    }
    // No trial lasts a day, so the cap holds for all its runs together.
    long distinct =
        runs.values().stream().flatMap(any -> any.left(site.name).stream()).distinct().count();
    sim.check(
        distinct <= world.plan.cap().orElse(Limits.defaultDisclosureCap(0)),
        "%s passed its cap with %d records",
        site.name,
        distinct);
    if (distinct > left.size() && world.plan.cap().isPresent()) {
      sim.mark("cap held over several runs");
    }
    int fresh = run.total() - run.leftByLastRound;
    sim.check(
        fresh <= allowance(question, run),
        "Run %d let %d records out without completing a round",
        question.getRun(),
        fresh);
  }

  /** A deposed gateway may write to a closed link, so a report need only cover what arrived. */
  @Override
  public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
    if (message.getSolved().hasDisclose()) {
      run(questionOfAttempt.get(message.getSolved().getAttempt()).getRun())
          .arrived
          .computeIfAbsent(site.name, _ -> new HashSet<>())
          .addAll(message.getSolved().getDisclose().getCandidates().getIdsList());
    }
    coordinator.accept(message);
  }

  /** One batch, however many coordinators and gateways take over before it is scored. */
  private static int allowance(Question question, Run run) {
    int first = question.getTop() * 5 / 4;
    int classic = question.getBatch() > 0 ? question.getBatch() : 100;
    int later =
        question.getMethod() == Question.Method.CLASSIC ? classic : 4 + run.leftByLastRound / 2;
    return run.roundCompleted ? Math.max(first, later) : first;
  }

  private void applied(ByteString bytes) throws IOException {
    LedgerCommand command = LedgerCommand.parseFrom(bytes);
    if (command.hasSave()) {
      Run run = run(command.getSave().getRun());
      if (command.getSave().getRound() > run.savedRound) {
        run.savedRound = command.getSave().getRound();
        run.completeRound();
      }
    } else if (command.hasCommit()) {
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
