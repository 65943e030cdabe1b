package aloof.sim;

import aloof.sim.Variant.Edit;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.util.stream.Stream;

/**
 * A {@link Sweep} in which banks work as only large ones do: steps pass through a deep tree, every
 * rung is taken, and records move a few at a time. {@code InWaves FIRST COUNT THREADS}.
 */
public final class InWaves {
  static final Variant VARIANT =
      new Variant(
          "in waves",
          new Edit("solve/shard/Spread.java", "WAYS = 4", "WAYS = 2"),
          new Edit("solve/shard/HomeBounds.java", "TURN_BEAM = 32_768", "TURN_BEAM = 5"),
          new Edit(
              "solve/shard/HomeBounds.java",
              "NEAR_SECTIONS = REACHES[REACHES.length - 1]",
              "NEAR_SECTIONS = 3"),
          new Edit("solve/shard/LentProbes.java", "LEAST_PART = 32", "LEAST_PART = 1"),
          new Edit("solve/shard/SectionCalls.java", "LEAST_SHARED = 32", "LEAST_SHARED = 4"),
          new Edit("solve/bank/Laggards.java", "LEAST_MICROS = 50_000", "LEAST_MICROS = 1"),
          new Edit("solve/bank/Laggards.java", "CREDIT_MICROS = 500_000", "CREDIT_MICROS = 1"),
          new Edit("solve/bank/HomeLadder.java", "LEAST_BEAM = 64", "LEAST_BEAM = 2"),
          new Edit("solve/bank/Ring.java", "PART = 2048", "PART = 7"),
          new Edit("solve/bank/Reserves.java", "A_BUILD = 4", "A_BUILD = 1_000_000"),
          new Edit("solve/protocol/Candidates.java", "1, 1 << 28", "1, 16"),
          new Edit("solve/bank/Cascade.java", "FEW = 64", "FEW = 2"),
          new Edit("solve/protocol/Codec.java", "MAX_BATCH = 32_768", "MAX_BATCH = 48"));

  /** Each with a part of the failure that it must cause. */
  static final ImmutableMap<Variant, String> BUGS =
      ImmutableMap.of(
          bug(
              "a route whose stretches overlap",
              new Edit("solve/consortium/Route.java", "passed(leg, before, from)", "0")),
          "exceeds its bound",
          bug(
              "near sections that are probed twice",
              new Edit(
                  "solve/shard/HomeBounds.java",
                  "step == 0 ? 0 : REACHES[step - 1]",
                  "Math.min(step, 1)")),
          "exceeds its bound",
          bug(
              "an exact search without the sections that were missed",
              new Edit("solve/bank/Ring.java", "!missed.isEmpty()", "false")),
          "counts of records",
          bug(
              "a handed record that the gateway skips",
              new Edit(
                  "solve/bank/Inflow.java",
                  "int r = 0;",
                  "int r = lifted.getFrom() == 0 ? 0 : 1;")),
          "differs from brute force",
          bug(
              "a wave beyond the credit",
              new Edit("solve/bank/Chooser.java", "wanted = width(wave)", "wanted = 1000"),
              new Edit("solve/bank/Chooser.java", "wave.getMost()", "1000"),
              new Edit("solve/bank/Gate.java", "FIRST_CREDIT = 20", "FIRST_CREDIT = 21")),
          "overdraws its credit",
          bug(
              "a wave of groups beyond the credit",
              new Edit("solve/bank/Chooser.java", "wanted = width(wave)", "wanted = 1000"),
              new Edit("solve/bank/Chooser.java", "wave.getMost()", "1000"),
              new Edit("solve/bank/Chooser.java", ".filter(standing::contains)", ""),
              new Edit(
                  "solve/bank/Gate.java",
                  "prefix(drawn, this::isNew,",
                  "prefix(drawn, one -> isNew(one) && !one.isTight(view.k()),")),
          "overdraws its credit",
          bug(
              "a fingerprint among the expected scores",
              new Edit(
                  "solve/bank/Chooser.java",
                  "Candidates.blurred(one.bound) * share",
                  "one.bound < Ranking.NO_BOUND ? one.bound * share : Ranking.unbounded(one.point)")),
          "fingerprints",
          bug(
              "a fingerprint as the groups' bound",
              new Edit(
                  "solve/bank/Centers.java",
                  "reaches.isEmpty() ? 0",
                  "!kept.isEmpty() ? aloof.index.search.Ranking.unbounded(kept.get(added - 1).point) : reaches.isEmpty() ? 0")),
          "fingerprints");

  /** A gateway has room for a few dozen open records. */
  static final Variant FULL_GATEWAYS =
      bug(
          "full gateways",
          new Edit("solve/bank/Machines.java", "return RunHeap.BYTES", "return 40_000"));

  /** It shows only if a hub is lost between a record's leaving and its first verdict. */
  static final Variant RENEWED_CREDIT =
      bug(
          "a failover that renews the credit",
          new Edit("solve/bank/BankWaves.java", "!order.getReleased() && !gate.isOwed()", "true"),
          new Edit("solve/consortium/Hub.java", "|| banks.total(BeginReply::getLogged) > 0", ""));

  private InWaves() {}

  private static Variant bug(String name, Edit... edits) {
    return new Variant(name, Stream.concat(VARIANT.edits().stream(), Stream.of(edits)).toList());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
