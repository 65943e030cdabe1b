package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.model.Score;
import aloof.solve.protocol.NearPoints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One record of each group among some that are ready to leave. If the group is ordinary once
 * pooled, that record's verdict settles the others, so they wait a wave for it.
 */
final class Nominees {
  /** {@code group} is its nominee's place. */
  private record Held(Contender member, int group) {}

  /** In the order in which they came. */
  final List<Contender> chosen = new ArrayList<>();

  private final NearPoints points = new NearPoints();
  private final List<Held> held = new ArrayList<>();

  /** Unless they are {@code grouped}, each stands for itself. */
  Nominees(List<Contender> ready, boolean grouped, int k) {
    if (!grouped) {
      chosen.addAll(ready);
      return;
    }

    for (Contender one : ready) {
      double reach = Math.min(one.patience, one.reach(k));
      // Without a bound every record is in reach, and they would leave one a wave.
      NearPoints.Found near =
          one.bound < Ranking.NO_BOUND && !one.besideEquals
              ? points.nearest(one.point, reach, NearPoints.spread(one.home, reach))
              : null;
      if (near == null) {
        points.add(one.point, chosen.size());
        chosen.add(one);
      } else {
        held.add(new Held(one, near.number()));
      }
    }
  }

  /**
   * Puts a record that has an equal in the place of a nominee near it. Many equal records score 0,
   * and only such a verdict can settle the ties around them.
   */
  List<Contender> elect(List<Contender> drawn, Stream<Contender> ready, int k) {
    Map<Contender, Contender> elected = new HashMap<>();
    Set<Contender> taken = new HashSet<>(chosen);

    ready
        .filter(one -> one.hasTwin() && one.bound > 0 && points.size() > 0)
        .forEach(
            twin -> {
              NearPoints.Found near = points.nearest(twin.point, twin.reach(k), twin.reach(k));
              if (near != null && !chosen.get(near.number()).hasTwin() && taken.add(twin)) {
                Contender old = chosen.set(near.number(), twin);
                held.add(new Held(old, near.number()));
                elected.put(old, twin);
              }
            });
    return drawn.stream().map(one -> elected.getOrDefault(one, one)).toList();
  }

  /** For when some have left. A record waits for no second nominee that is as far away. */
  void release() {
    for (Held one : held) {
      Contender nominee = chosen.get(one.group);
      if (nominee.hasLeft()) {
        nominee.nominee = true;
        one.member.patience = Math.sqrt(Score.squaredDistance(one.member.point, nominee.point)) / 2;
      }
    }
  }
}
