package aloof.sim;

import aloof.sim.Variant.Edit;
import java.util.List;

/** Those of the {@link PlantedBugs} that lie in the solver's drivers. */
final class SolverBugs {
  private static final String PUBLISHED = "solve/bank/Published.java";

  static final List<Variant> ALL =
      List.of(
          new Variant(
              "waves: an old reply is taken as new",
              new Edit("rpc/OpenCalls.java", "scheduler.randomLong() >>> 16", "0"),
              new Edit(
                  "solve/consortium/Calls.java",
                  "|| reply.getAttempt() != attempt || reply.getSerial() != request.getSerial()",
                  "")),
          new Variant(
              "waves: a candidate that is shown again is a neighbor again",
              new Edit(PUBLISHED, "&& counted.add(shown.handle)", "")),
          new Variant(
              "waves: a new hub's candidates are neighbors again",
              new Edit(PUBLISHED, "one.seen <= since ? Squares.NONE : one.foreign", "one.foreign")),
          new Variant(
              "waves: a bank's own candidate is a neighbor beside its own bank's list",
              new Edit(PUBLISHED, "&& handles.get(verdict) != 0", "")),
          new Variant(
              "waves: a record is its own neighbor at home",
              new Edit("solve/bank/HomeLadder.java", "= Squares.withoutSelf(list)", "= list")),
          new Variant(
              "waves: a group's member takes its nominee's bound",
              new Edit(
                  "solve/bank/Centers.java",
                  "Triangle.bound(point, near.point(), near.square(), score, view.k())",
                  "score")),
          new Variant(
              "waves: a record lost by a shard that starts again under its old name",
              new Edit(
                  "solve/shard/HomeBounds.java",
                  "incarnation = scheduler.randomLong()",
                  "incarnation = index.records()")),
          new Variant(
              "waves: a radius that holds too few neighbors",
              new Edit(
                  "solve/consortium/Broker.java",
                  "Codec.upper(Squares.radius(list, k))",
                  "Codec.upper(Squares.radius(list, k) / 2)")),
          new Variant(
              "waves: a new hub isn't sent what has left before",
              new Edit(
                  "solve/bank/BankPart.java", "contenders.left.forEach(Cascade::restart);", "")),
          new Variant(
              "waves: a certificate given with open records",
              new Edit(
                  "solve/consortium/Hub.java",
                  "reports.stream().noneMatch(WaveReport::getOpen)",
                  "standings.full()"),
              new Edit("solve/bank/Certifier.java", "isOpen.getAsBoolean()", "false")),
          new Variant(
              "waves: a certificate given for a list that lacks a scored record",
              new Edit(
                  "solve/consortium/Hub.java",
                  "if (admitted.add(scored))",
                  "if (admitted.add(scored) && admitted.size() != 2)"),
              new Edit("solve/bank/Certifier.java", "listed.contains(entry) ||", "true ||")),
          new Variant(
              "waves: a group's member is its own witness beside its seat",
              new Edit(
                  "solve/shard/HomeBounds.java",
                  "seat.bound(k, Squares.withoutSelf(one.nearest))",
                  "seat.bound(k, one.nearest)"),
              new Edit(
                  "index/search/Covers.java",
                  "Squares.withoutSelf(Search.Neighbor.squares(near.neighbors()))",
                  "Search.Neighbor.squares(near.neighbors())")),
          new Variant(
              "classic: a new hub's candidates are neighbors again",
              new Edit(
                  "solve/bank/SolvingSet.java",
                  "if (next != hub) {",
                  "if (hub != 0) { hub = next; } else {"),
              new Edit("solve/bank/BankClassic.java", "-1 - one.token", "attempt - one.token")),
          new Variant(
              "classic: no bank is asked for the rest of its distances",
              new Edit(
                  "solve/consortium/LazyExchange.java", "limit < k ? merged.length : 0", "0")));

  private SolverBugs() {}
}
