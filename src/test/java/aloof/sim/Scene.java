package aloof.sim;

import aloof.proto.CatalogCommand;
import aloof.proto.FromBank;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Moments that few seeds of a {@link Trial} reach, arranged on purpose. They assert nothing of
 * their own, so a planted bug that fails one shows that the simulation's rules see it.
 */
enum Scene {
  LOSS_OF_A_LOAD_OUT_OF_SIGHT(Scene::lossOfALoadOutOfSight),
  LOSS_OF_A_CONFIRMED_LOAD(Scene::lossOfAConfirmedLoad),
  LATE_LOAD(Scene::lateLoad),
  LATE_KEEP_RULE(Scene::lateKeepRule),
  FAST_GATEWAY_CLOCK(Scene::fastGatewayClock),
  FAST_COORDINATOR_CLOCK(Scene::fastCoordinatorClock),
  BANK_AWAY_IN_A_RUN(Scene::bankAwayInARun),
  HUB_LOST_WITH_A_BATCH(Scene::hubLostWithABatch),
  OLD_MACHINES_RETURN(Scene::oldMachinesReturn),
  CLONE(Scene::cloneOfTheFolders),
  DRILL_OUTLASTS_THE_BANK(Scene::drillOutlastsTheBank);

  private static final Duration MOMENT = Duration.ofSeconds(2);
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Duration DAY = Duration.ofDays(1);

  @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
  private final Consumer<Line> script;

  Scene(Consumer<Line> script) {
    this.script = script;
  }

  Simulation play(long seed) {
    Line line = new Line(seed, Question.Method.LADDER);
    line.loader().isMember = () -> true;
    // The members' first starts would overtake a late command by themselves.
    line.sim.runFor(MINUTE);
    script.accept(line);
    line.sim.runFor(MINUTE);
    line.await(line.start(Analyst.LONG_DEADLINE));
    return line.sim;
  }

  private static void lossOfALoadOutOfSight(Line line) {
    Disasters disasters = disasters(line);
    SiteImage before = disasters.takeImage();
    disasters.cutOff(line.bank());
    line.perform(() -> line.loader().storeOnce(move(line, 1000), MINUTE));
    // Its link closes, with all that was on its way.
    line.sim.runFor(MINUTE);
    disasters.putBack(before, false);
    line.world.network.heal();
  }

  private static void lossOfAConfirmedLoad(Line line) {
    Disasters disasters = disasters(line);
    SiteImage before = disasters.takeImage();
    line.perform(line::loadOutlier);
    line.await(line.start(Analyst.LONG_DEADLINE));
    disasters.putBack(before, false);
    line.sim.runFor(MINUTE);
    line.await(line.start(Analyst.LONG_DEADLINE));
    line.perform(line.trial.analyst.membership::acceptLosses);
  }

  private static void lateLoad(Line line) {
    Runnable deliver =
        line.world.network.holdBack(
            CatalogCommand::hasCommit,
            () -> line.perform(() -> line.loader().storeOnce(move(line, 1000), MOMENT)));
    line.perform(() -> line.loader().store(move(line, 2000)));
    deliver.run();
  }

  private static void lateKeepRule(Line line) {
    Runnable deliver =
        line.world.network.holdBack(
            CatalogCommand::hasKeepMillis,
            () -> line.perform(() -> line.loader().keepFor(MINUTE, MOMENT)));
    line.perform(() -> line.loader().keepFor(DAY, Loader.PATIENCE));
    deliver.run();
  }

  private static void fastGatewayClock(Line line) {
    line.perform(() -> line.loader().keepFor(MINUTE, Loader.PATIENCE));
    line.world.host(line.bank().group.leader().orElseThrow()).process().skew(DAY);
  }

  private static void fastCoordinatorClock(Line line) {
    Runnable mend = disasters(line).cutOff(line.bank());
    RunRecord waiting = line.start(Analyst.LONG_DEADLINE);
    line.world.host(line.world.ledger.leader().orElseThrow()).process().skew(DAY);
    line.sim.runFor(MINUTE.multipliedBy(2));
    mend.run();
    line.await(waiting);
  }

  private static void bankAwayInARun(Line line) {
    var cut = line.obtain(() -> line.trial.analyst.cut(MINUTE));
    Runnable mend = disasters(line).cutOff(line.bank());
    line.sim.runFor(MINUTE);
    var question = Question.newBuilder().setSnapshot(cut.getVersion()).setTop(6).setNeighbors(50);
    RunRecord waiting =
        line.obtain(() -> line.trial.analyst.start(question.build(), Analyst.LONG_DEADLINE));
    line.sim.runFor(MINUTE);
    mend.run();
    line.await(waiting);
  }

  /** For a run in waves. */
  private static void hubLostWithABatch(Line line) {
    line.world.taps.add(
        new World.Tap() {
          private boolean struck;

          @Override
          public void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
            if (!struck && message.getSolved().getAdvance().hasBatch()) {
              struck = true;
              line.killCoordinator();
            } else {
              coordinator.accept(message);
            }
          }
        });
  }

  private static void oldMachinesReturn(Line line) {
    Disasters disasters = disasters(line);
    SiteImage image = disasters.takeImage();
    disasters.restore(image);
    Site old = disasters.copyOf(image, "old machines returned");
    whileTheBankIsDown(line, () -> disasters.awaitTurnedAway(Disasters.started(old)));
  }

  private static void cloneOfTheFolders(Line line) {
    Disasters disasters = disasters(line);
    Site clone = disasters.copyOf(disasters.takeImage(), "bank cloned");
    disasters.awaitTurnedAway(Disasters.started(clone));
  }

  private static void drillOutlastsTheBank(Line line) {
    Disasters disasters = disasters(line);
    disasters.awaitTurnedAway(disasters.drill(disasters.takeImage()));
    // It dials again, now as one that waits.
    line.sim.runFor(MINUTE);
    whileTheBankIsDown(line, () -> line.sim.runFor(MINUTE));
  }

  private static void whileTheBankIsDown(Line line, Runnable event) {
    line.bank().hosts.forEach(Host::kill);
    line.sim.runFor(MINUTE);
    event.run();
    Disasters.started(line.bank());
  }

  private static Disasters disasters(Line line) {
    return new Disasters(line.trial, line.bank());
  }

  private static Change move(Line line, double place) {
    return line.loader().change(false, List.of(Line.row(0, place)));
  }
}
