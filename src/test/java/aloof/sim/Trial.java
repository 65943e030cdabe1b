package aloof.sim;

import aloof.ledger.RunResult;
import aloof.proto.BankHealth;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One seed: a consortium is loaded, then works through storms and must recover after each. */
final class Trial {
  enum Kind {
    PLAIN,
    /** The schema changes in the storms. */
    SCHEMAS,
    /** The {@link Runbooks} are followed between the storms. */
    RUNBOOKS,
    /**
     * The schema changes too, and after each storm the ledger is restored from an earlier backup.
     * Most seeds have five banks or more, which answer lazily.
     */
    RESTORES
  }

  /** How long after the last fault all waiting work must be done, and all copies restored. */
  private static final Duration RECOVERY = Duration.ofMinutes(3);

  final Simulation sim;
  final World world;
  final Referee referee;
  final Analyst analyst;
  final BorderWatch border;
  final List<Loader> loaders;
  final Nemesis nemesis;
  final SimProcess driver;
  private final Kind kind;
  private boolean working;

  Trial(Simulation sim, Plan plan) {
    this(sim, plan, plan.nodes().size(), Kind.PLAIN);
  }

  private Trial(Simulation sim, Plan plan, int founders, Kind kind) {
    this.kind = kind;
    this.sim = sim;
    sim.note(plan.toString());
    world = new World(sim, plan, founders, kind == Kind.RUNBOOKS);
    referee = new Referee(world);
    analyst = new Analyst(world, referee);
    border = new BorderWatch(world, referee);
    nemesis = new Nemesis(world);
    driver = sim.process("driver");
    loaders =
        world.sites.stream().map(s -> new Loader(world, s, referee.books(s), driver)).toList();
    world.sites.forEach(
        s -> loaders.get(s.number).onAcknowledgement = () -> nemesis.acknowledged(s));
  }

  /** Throws {@link Simulation.Failure} if a rule is broken. */
  static Simulation run(long seed) {
    return run(seed, Kind.PLAIN);
  }

  static Simulation run(long seed, Kind kind) {
    Simulation sim = new Simulation(seed);
    if (kind == Kind.RESTORES) {
      int banks = sim.pick(List.of(2, 3, 5, 5, 6, 7));
      new Trial(sim, Plan.draw(sim, banks), banks, kind).play(false, false);
      return sim;
    }
    Plan plan = Plan.draw(sim);
    int banks = plan.nodes().size();
    boolean changesMembers = banks > 1 && sim.chance(0.3);
    new Trial(sim, plan, changesMembers ? sim.random().nextInt(1, banks + 1) : banks, kind)
        .play(changesMembers, kind == Kind.RUNBOOKS || sim.chance(0.3));
    return sim;
  }

  private void play(boolean changesMembers, boolean losesABank) {
    Site unlucky = sim.pick(world.sites);
    Disasters disasters = new Disasters(this, unlucky);
    Runbooks runbooks = new Runbooks(this, unlucky, disasters);
    List<CompletableFuture<?>> work = new ArrayList<>();
    for (Site site : world.sites) {
      Loader loader = loaders.get(site.number);
      loader.isMember = () -> analyst.membership.isMember(site);
      work.add(fork(() -> loader.store(loader.load(world.plan.records().get(site.number)))));
    }
    // Some storms hit a consortium that is still being founded.
    if (losesABank || sim.chance(0.8)) {
      finish("the first loads", work);
    }
    for (int storms = sim.random().nextInt(1, 3) + (losesABank ? 1 : 0); storms > 0; storms--) {
      if (kind == Kind.RUNBOOKS) {
        analyst.membership.whileMember(unlucky, runbooks::followSome);
      }
      if (kind == Kind.RESTORES) {
        finish("the first loads", work);
        runbooks.hub.keepBackup();
      }
      boolean inStorm = losesABank && sim.chance(0.5);
      if (inStorm) {
        disasters.keepImage();
      } else if (losesABank && analyst.membership.isMember(unlucky)) {
        disasters.strike();
      }
      working = true;
      nemesis.begin();
      loaders.forEach(loader -> employ(work, driver, loader::act));
      employ(work, analyst.process(), analyst::act);
      if (world.plan.cap().isPresent()) {
        employ(work, analyst.process(), analyst.auditors::act);
      }
      if (changesMembers) {
        employ(work, analyst.process(), analyst.membership::change);
      }
      if (kind == Kind.SCHEMAS || kind == Kind.RESTORES) {
        employ(work, analyst.process(), new SchemaChanges(world, analyst)::act);
      }
      if (kind == Kind.RUNBOOKS) {
        employ(work, driver, runbooks.tokens::tryARevokedToken);
      }
      if (losesABank && sim.chance(0.5)) {
        employ(work, analyst.process(), analyst.membership::acceptLosses);
      }
      if (sim.chance(0.3)) {
        work.add(fork(new ScheduledNight(world, referee, analyst)::run));
      }
      sim.runFor(sim.millis(5_000, 90_000));
      if (inStorm) {
        nemesis.freeze();
        analyst.membership.whileMember(unlucky, disasters::strikeInStorm);
      }
      working = false;
      nemesis.end();
      finish("the work begun in the storm", work);
      disasters.checkAndStopCopies();
      runbooks.hub.endLaterDoubts();
      RunRecord last = checkRunEnds();
      sim.check(
          analyst.membership.explains(last)
              || world.sites.stream()
                  .noneMatch(
                      site -> analyst.membership.isMember(site) && referee.books(site).isBehind()),
          "A run went on with a bank that is behind: %s",
          last);
      // The ledger may also have heard of a change that no client saw confirmed.
      if (analyst.membership.isMember(unlucky) && referee.books(unlucky).mayBeBehind()) {
        finish("the loss to be accepted", List.of(fork(analyst.membership::acceptLosses)));
        referee.books(unlucky).forgetUnconfirmed();
        last = checkRunEnds();
      }
      sim.check(!analyst.membership.explains(last), "A run still waits for a bank: %s", last);
      nemesis.mend();
      checkRecovered(last);
      if (kind == Kind.RESTORES) {
        runbooks.hub.loseAndRestoreUnderLoad();
      }
    }
    if (world.plan.shape() == Shape.NICHES) {
      new WornGroups(this).play();
    }
    if (analyst.asksForExtras()) {
      perform("a score and an explanation in the calm", analyst::insistOnAScoreAndAnExplanation);
    }
  }

  /** Sets one to three clients to repeat an act, side by side. */
  private void employ(List<CompletableFuture<?>> work, SimProcess process, Runnable act) {
    for (int clients = sim.random().nextInt(1, 4); clients > 0; clients--) {
      work.add(
          fork(
              () -> {
                while (working) {
                  act.run();
                  process.sleep(sim.millis(0, sim.pick(List.of(500.0, 30_000.0))));
                }
              }));
    }
  }

  /** A client's script handles all that it expects, so any exception is a failure. */
  CompletableFuture<?> fork(Runnable script) {
    return driver.fork(
        "script",
        () -> {
          try {
            script.run();
            return true;
          } catch (RuntimeException e) {
            throw sim.fail("A client got " + e, e);
          }
        });
  }

  /** Runs a client's script to its end. */
  <T> T obtain(String what, Supplier<T> script) {
    List<T> result = new ArrayList<>();
    perform(what, () -> result.add(script.get()));
    return result.getFirst();
  }

  void perform(String what, Runnable script) {
    finish(what, List.of(fork(script)));
  }

  void finish(String what, List<CompletableFuture<?>> work) {
    expect(
        what + " to finish",
        CompletableFuture.allOf(work.toArray(CompletableFuture<?>[]::new))::isDone);
  }

  void expect(String what, BooleanSupplier condition) {
    sim.check(sim.runUntil(condition, RECOVERY), "Waited in vain for %s", what);
  }

  /** Without anyone's help a new run ends, and with a list unless it has cause not to. */
  RunRecord checkRunEnds() {
    return checkRunEnds(analyst.question(0));
  }

  RunRecord checkRunEnds(Question question) {
    List<RunResult> last = new ArrayList<>();
    finish(
        "a run in the calm",
        List.of(
            fork(() -> last.add(analyst.await(analyst.start(question, Analyst.LONG_DEADLINE))))));
    return last.getFirst().run();
  }

  /** Every member comes to show the run, and every bank becomes whole again. */
  void checkRecovered(RunRecord run) {
    expect(
        "every member to show the last run",
        () ->
            world.histories.entrySet().stream()
                .filter(
                    held ->
                        world.sites.stream()
                            .noneMatch(
                                site ->
                                    site.gateways.containsKey(held.getKey())
                                        && !analyst.membership.isMember(site)))
                .allMatch(held -> held.getValue().revision() >= run.getRevision()));
    finish(
        "the repairs",
        world.sites.stream().<CompletableFuture<?>>map(s -> fork(() -> awaitWhole(s))).toList());
  }

  void awaitWhole(Site site) {
    while (true) {
      BankHealth health = site.client(driver).health();
      List<String> lacking = referee.books(site).shortOfCopies();
      if (health.getReady() && health.getPartitionsShort() == 0 && lacking.isEmpty()) {
        site.harmed = false;
        return;
      }
      sim.note(site.name + ": " + health.getSummary() + " Short of copies: " + lacking);
      driver.sleep(Duration.ofSeconds(10));
    }
  }
}
