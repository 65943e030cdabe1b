package aloof.sim;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.BankPolicy;
import aloof.proto.PolicyEdit;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The banks' auditors, who grant nights and agree to fine windows. Any request may fail. */
final class Auditors {
  private static final long NEARLY_A_DAY = Duration.ofHours(23).toMillis();

  private final World world;
  private final Referee referee;
  private final Analyst analyst;
  private final Set<String> agreedToFineWindows = new HashSet<>();

  Auditors(World world, Referee referee, Analyst analyst) {
    this.world = world;
    this.referee = referee;
    this.analyst = analyst;
  }

  /** Grants, nights and their reruns, in any order. */
  void act() {
    Simulation sim = world.sim;
    if (sim.chance(0.4)) {
      for (Site site : sim.chance(0.5) ? world.sites : List.of(sim.pick(world.sites))) {
        site.grants++;
        var _ = edit(site, PolicyEdit.newBuilder().setGrant(true));
      }
    } else {
      List<Long> snapshots = referee.snapshots();
      analyst.ask(
          Question.newBuilder()
              .setSnapshot(snapshots.isEmpty() || sim.chance(0.6) ? 0 : sim.pick(snapshots))
              .setTop(sim.pick(List.of(3, 30)))
              .setNeighbors(Limits.USUAL_NEIGHBORS)
              .build());
    }
  }

  /** Returns the banks that are known to have agreed. Now and then a bank is forgotten. */
  Set<String> agreeToFineWindows(boolean forgetful) {
    for (Site site : world.sites) {
      if (!agreedToFineWindows.contains(site.name) && !(forgetful && world.sim.chance(0.1))) {
        site.mayAnswerFineWindows = true;
        if (edit(
            site, PolicyEdit.newBuilder().setSet(BankPolicy.newBuilder().setFineWindows(true)))) {
          agreedToFineWindows.add(site.name);
        }
      }
    }
    return Set.copyOf(agreedToFineWindows);
  }

  /** Whether a bank declined the run's window that had not agreed, or may have lost its word. */
  boolean explain(RunRecord run, Set<String> agreed) {
    return run.getReason().contains("--fine-windows")
        && world.sites.stream()
            .filter(site -> run.getReason().startsWith(site.name))
            .anyMatch(site -> !agreed.contains(site.name) || referee.books(site).losses > 0);
  }

  /** Whether it asks for less than a day, and is no night of the schedule. */
  static boolean isFine(Question question, Site site) {
    TimeWindow window = question.getWindow();
    return window.hasSince()
        && window.hasUntil()
        && window.getUntil() - window.getSince() < NEARLY_A_DAY
        && site.gateways.values().stream()
            .flatMap(gateway -> gateway.history().run(question.getRun()).stream())
            .anyMatch(run -> !run.getScheduledNight());
  }

  private boolean edit(Site site, PolicyEdit.Builder edit) {
    edit.setKey(world.sim.random().nextLong());
    return analyst
        .atAGateway(
            site,
            gateway -> {
              try {
                gateway.privacy().edit(edit.build(), Analyst.AUDITOR);
                return true;
              } catch (Refusal _) {
                site.grants -= edit.getGrant() ? 1 : 0;
                return false; // A colleague came first.
              }
            })
        .orElse(false);
  }
}
