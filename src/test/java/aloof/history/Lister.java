package aloof.history;

import aloof.gateway.OwnListStore;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.ledger.Stored;
import aloof.proto.OwnListRequest;
import aloof.proto.StandingQuestion;
import aloof.storage.load.BankClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * Loads rows on both sides of a time, asks two questions about them together, one with late
 * records, and reads each bank's own lists.
 */
final class Lister implements Client {
  private static final Duration DEADLINE = Duration.ofSeconds(40);

  private final Session session;
  private final Writes writes;
  private final BankClient client;
  private final Runner runner;

  /** The snapshot of its last list, or 0. */
  private long listed;

  Lister(Session session, Writes writes) {
    this.session = session;
    this.writes = writes;
    client = session.bank(writes.bank);
    runner = new Runner(session);
  }

  @Override
  public void step(Random random, BooleanSupplier going) {
    load(random, going);
    long since = session.history.now();
    load(random, going);
    if (!going.getAsBoolean()) {
      return;
    }

    Event.Ask all =
        runner.ask(0, 50, 1 + random.nextInt(3), "ladder", random.nextInt(3) == 0, DEADLINE);
    Event.Ask recent = runner.ask(0, 10, all.neighbors(), all.method(), all.cold(), DEADLINE);
    var first = named("all", all).setPerBank(20 * random.nextInt(2));
    var second = named("recent", recent).setPerBank(5);
    second.getWindowBuilder().setSince(since);
    if (listed != 0 && random.nextInt(4) > 0) {
      second.getWindowBuilder().setAfter(listed).setLateMillis(1000L << random.nextInt(8));
      session.history.note(RunRules.LATE, all.key() + " after " + listed);
    }
    listed = 0;
    if (random.nextInt(4) > 0) {
      (random.nextBoolean() ? first : second).setNeighborsBefore(since);
    }
    session
        .attempt(
            all.key(),
            () ->
                session.ledger.start(
                    all.key(),
                    List.of(first.build(), second.build()),
                    Runner.question(all),
                    DEADLINE))
        .ifPresent(
            runs -> {
              Optional<Run> full = runner.await(all, runs.getFirst());
              listed = full.filter(Run::committed).map(Run::snapshot).orElse(0L);
              full.ifPresent(this::readOwnLists);
              runner.await(recent, runs.getLast()).ifPresent(this::readOwnLists);
            });
  }

  private static StandingQuestion.Builder named(String name, Event.Ask ask) {
    return StandingQuestions.of(Runner.question(ask)).toBuilder().setName(name);
  }

  private void load(Random random, BooleanSupplier going) {
    Event.Write write = writes.beginTimed(random);
    while (going.getAsBoolean()) {
      if (writes.send(write, client)) {
        return;
      }
      Waits.sleep(500);
    }
    writes.abandon(write);
  }

  /** A bank's copy of the history may lag, and then shows no list yet. */
  private void readOwnLists(Run run) {
    if (!run.committed() || run.perBank() == 0) {
      return;
    }
    var request = OwnListRequest.newBuilder().setRun(Long.parseLong(run.run())).build();
    for (String bank : session.setup.banks()) {
      session
          .attempt(
              session.newKey("q"),
              () ->
                  session.cluster.askMembers(
                      bank, session.cluster.bank(bank), OwnListStore.READ, request))
          .map(
              own ->
                  new RunResult(
                      own.getRun(), Stored.unpack(own.getList()), session.setup.textIds()))
          .filter(RunResult::committed)
          .map(own -> History.JSON.readValue(RunJson.text(RunJson.of(own)), Run.class).outliers())
          .ifPresent(
              list ->
                  session.history.add(
                      new Event.OwnList(session.history.now(), bank, run.run(), list)));
    }
  }
}
