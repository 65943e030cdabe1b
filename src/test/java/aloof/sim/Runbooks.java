package aloof.sim;

import aloof.sim.World.Site;
import java.util.List;

/** The commands for after a disaster, in random order. Each meets what the last has left. */
final class Runbooks {
  final TokenKeeper tokens;
  final LostHub hub;
  private final Simulation sim;
  private final List<Runnable> all;

  Runbooks(Trial trial, Site site, Disasters disasters) {
    sim = trial.sim;
    tokens = new TokenKeeper(trial, site, disasters);
    hub = new LostHub(trial, disasters);
    CopyKeeper copies = new CopyKeeper(trial, site, disasters);
    all =
        List.of(
            () -> copies.actInRandomOrder(1),
            copies::giveUp,
            tokens::revokeAndRestart,
            hub::loseAndRebuild);
  }

  void followSome() {
    for (int acts = sim.random().nextInt(1, 4); acts > 0; acts--) {
      sim.pick(all).run();
      tokens.checkRevoked();
    }
  }
}
