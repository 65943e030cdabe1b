package aloof.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.sim.Variant.Edit;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Shows that the simulation catches bugs. Each is planted in a scratch copy of the production
 * sources, and seeds run until one fails: {@code PlantedBugs SEEDS THREADS [PART_OF_A_NAME]}.
 */
public final class PlantedBugs {
  /** A bug, the scene that is bound to show it, and a part of the failure that it must cause. */
  record Staged(Variant bug, Scene scene, String failure) {}

  static final List<Staged> STAGED =
      List.of(
          new Staged(InWaves.RENEWED_CREDIT, Scene.HUB_LOST_WITH_A_BATCH, "began a wave"),
          new Staged(
              new Variant(
                  "a missing fence: the ledger forgets the incarnations that it has shut out",
                  new Edit("ledger/Members.java", "known.addFormer(known.getLive());", "")),
              Scene.OLD_MACHINES_RETURN,
              "second copy"),
          new Staged(
              new Variant(
                  "a missing fence: a copy of the live folders gets the link by its term",
                  new Edit("coordinator/Fence.java", "givesWay(holder, next)", "true")),
              Scene.CLONE,
              "second copy"),
          new Staged(
              new Variant(
                  "a missing fence: a drill that was turned away waits for no word",
                  // Only a copy that has met the live one, so that a restore's takeover still
                  // works.
                  new Edit(
                      "coordinator/Fence.java",
                      "private long liveSeenAt;",
                      "private long liveSeenAt; static final java.util.Set<Long> DRILLS = java.util.concurrent.ConcurrentHashMap.newKeySet();"),
                  new Edit(
                      "coordinator/Fence.java",
                      "waiting.note(hello, held(next));",
                      """
                  if (holder != null && holder.hello.getIncarnation() == known.getLive()) {
                    DRILLS.add(id);
                  } else if (DRILLS.contains(id) && isLiveGone()) {
                    return Decision.ADMIT;
                  }
                  waiting.note(hello, held(next));
                  """)),
              Scene.DRILL_OUTLASTS_THE_BANK,
              "second copy"),
          new Staged(
              new Variant(
                  "a missing guard: a load is acknowledged before the ledger has its mark",
                  new Edit("gateway/Uplink.java", "(load.getBeforeJoining() && outside)", "true")),
              Scene.LOSS_OF_A_LOAD_OUT_OF_SIGHT,
              "while it was behind"),
          new Staged(
              new Variant(
                  "a missing guard: a load that was given up commits over a later one",
                  new Edit(
                      "storage/catalog/Catalog.java", "commit.hasSeenRevision() &&", "false &&")),
              Scene.LATE_LOAD,
              "was given up, and overruled"),
          new Staged(
              new Variant(
                  "a missing guard: a keep rule that was given up replaces a later one",
                  new Edit(
                      "storage/catalog/BankSettings.java",
                      "command.getIfSettings() != head.getSettingsVersion()",
                      "false")),
              Scene.LATE_KEEP_RULE,
              "was given up, and overruled"),
          new Staged(
              new Variant(
                  "a missing guard: the keep rule goes by a gateway's clock",
                  new Edit(
                      "storage/catalog/Bank.java",
                      "Math.min(requestedAt, scheduler.now().toEpochMilli())",
                      "scheduler.now().toEpochMilli()")),
              Scene.FAST_GATEWAY_CLOCK,
              "ms early"),
          new Staged(
              new Variant(
                  "a missing guard: a coordinator goes by its own clock",
                  new Edit(
                      "raft/GroupClock.java", "Math.abs(own - median) < CLOSE.toMillis()", "true")),
              Scene.FAST_COORDINATOR_CLOCK,
              "ended without cause"),
          new Staged(
              new Variant(
                  "a commit without one bank",
                  new Edit(
                      "coordinator/RunBanks.java",
                      "return List.copyOf(lines.keySet());",
                      """
                  var linked = lines.keySet().stream().filter(b -> line(b).isLinked()).toList();
                  return linked.size() == lines.size() - 1 && lines.size() > 1
                      ? linked : List.copyOf(lines.keySet());
                  """),
                  new Edit(
                      "ledger/CommitRules.java",
                      "require(own.size() == 1,",
                      "if (own.isEmpty()) { continue; } require(true,"),
                  new Edit(
                      "ledger/CommitRules.java", "certificates.size() == banks.size()", "true")),
              Scene.BANK_AWAY_IN_A_RUN,
              ""),
          new Staged(
              new Variant(
                  "an acknowledgement before fsync: of the file",
                  new Edit("storage/piece/PieceStore.java", "disk.sync(draft);", "")),
              Scene.LATE_LOAD,
              "durable copies"),
          new Staged(
              new Variant(
                  "an acknowledgement before fsync: of the folder",
                  new Edit(
                      "storage/piece/PieceStore.java",
                      "disk.syncFolder(); } catch (IOException |",
                      "} catch (IOException |")),
              Scene.LATE_LOAD,
              "durable copies"),
          new Staged(
              new Variant(
                  "a record that leaves before the ledger has its count",
                  new Edit("gateway/privacy/RunLimits.java", "ledger.accept(spent);", "")),
              Scene.LATE_LOAD,
              "before the ledger had its count"),
          new Staged(
              new Variant(
                  "a lost bank that passes for whole",
                  new Edit("gateway/Reporter.java", "mark -> !bank.has(mark)", "_ -> false")),
              Scene.LOSS_OF_A_CONFIRMED_LOAD,
              "while it was behind"),
          new Staged(
              new Variant(
                  "a lost bank that uses its positions again",
                  new Edit(
                      "gateway/Reporter.java",
                      "bank.skipTo(known.getHighest() + Bank.SKIPPED_POSITIONS);",
                      "")),
              Scene.LOSS_OF_A_CONFIRMED_LOAD,
              "lacks some of"));

  static final Variant DEAD_WITNESS =
      new Variant(
          "a proof that outlives its witness",
          new Edit(
              "solve/proof/PartCounter.java",
              "role != Role.HINT && parts.isLive(part)",
              "role != Role.HINT"));

  static final Variant OWN_WITNESS =
      new Variant(
          "a proof that counts a record as its own neighbor",
          new Edit(
              "solve/proof/WitnessCounts.java",
              "return found > k",
              "return found >= Math.max(2, k)"));

  static final List<Variant> BUGS =
      List.of(
          new Variant(
              "a reply counted twice: a node's answer is merged with its stand-ins'",
              new Edit(
                  "solve/bank/Shards.java",
                  "return List.of(reply);",
                  """
                  List<Reply> all = new ArrayList<>(List.of(reply));
                  parts.stream().map(p -> p.poll(patience)).filter(Objects::nonNull).forEach(all::add);
                  return all;
                  """),
              new Edit(
                  "solve/bank/Shards.java",
                  "section.records >= 0 && (section.records != records || section.listable != listable)",
                  "false")),
          new Variant(
              "a cap for each run by itself",
              new Edit(
                  "gateway/privacy/RunLimits.java",
                  "new ArrayList<>(caps)",
                  "new ArrayList<>(List.of(new Limit(new Used(run.own(), 0), cap, named)))")),
          new Variant(
              "an account for every night that the ledger numbers",
              new Edit("gateway/privacy/AccountRules.java", "&& now >= nextAt(run)", "")),
          new Variant(
              "a grant that is never used up",
              new Edit(
                  "gateway/privacy/Disclosures.java",
                  "granted &= newest(next) == newest(accounts);",
                  "")),
          new Variant(
              "a lost bank whose cap starts anew",
              new Edit(
                  "gateway/privacy/RunLimits.java",
                  "most - used.size()",
                  "most - used.logged().size()")),
          new Variant(
              "an old disk that answers",
              new Edit(
                  "storage/replica/PieceFetcher.java",
                  "List<Piece> pieces = open(view, refs);",
"""
refs = refs.stream().filter(ref -> store.holds(PieceName.of(ref))).toList();
List<Piece> pieces = open(view, refs);
""")),
          new Variant(
              "a slice that is not at hand is left out",
              new Edit(
                  "storage/replica/PieceFetcher.java",
                  "slices.ensure(self, view, partitions, position);",
                  ""),
              new Edit(
                  "storage/replica/SliceCache.java",
                  "if (entry == null) {",
                  "if (entry == null) { continue; } if (entry == null) {")),
          new Variant(
              "a bundle dropped before all partitions have their slices",
              new Edit(
                  "storage/catalog/PieceTable.java",
                  "behind.intersects(BitSet.valueOf(bundle.getSpans().asReadOnlyByteBuffer()))",
                  "ahead.stream().noneMatch(p -> Bundle.spans(bundle, p.getPartition()))")),
          new Variant(
              "a relay that counts before it is answered",
              new Edit(
                  "storage/replica/PieceService.java",
                  ".addRelayed(answer.getOutcome())",
                  ".addRelayed(PutOutcome.PUT_STORED)"),
              new Edit("storage/load/LoadReview.java", "leastCopies() > 1", "leastCopies() > 2")),
          new Variant(
              "an undo that a load has overtaken",
              new Edit("storage/catalog/Catalog.java", "commit.hasIfPosition() &&", "false &&")),
          new Variant(
              "a late load that is checked but commits at any position",
              new Edit(
                  "storage/load/Precondition.java",
                  "commit.setIfPosition(changes.getPosition());",
                  "")),
          new Variant(
              "a late load that trusts erased traces",
              new Edit("storage/replica/Rivals.java", "first < view.undoableFrom()", "false")),
          new Variant(
              "a compaction that erases what an undo needs",
              new Edit("storage/replica/CompactionPlan.java", "rows.or(previous);", "")),
          new Variant(
              "a versioned load that commits over a change since its rulings",
              new Edit(
                  "storage/load/Load.java",
                  "return position == chosenAt.getPosition()",
                  "return true")),
          new Variant(
              "an equal version that overrules a change by hand",
              new Edit(
                  "storage/replica/Contest.java",
                  "Ruling.TAKE : Ruling.BY_HAND",
                  "Ruling.TAKE : Ruling.TAKE")),
          new Variant(
              "a stamp that outlasts its undo",
              new Edit(
                  "storage/replica/VersionJudge.java",
                  "piece.tombstones() ? null : against(piece.stamp(row)",
                  "against(piece.stamp(row)")),
          new Variant(
              "dead rows taken over from a later position",
              new Edit(
                  "storage/replica/NodeHoldings.java", ".floorEntry(position)", ".lastEntry()")),
          new Variant(
              "a bound without its margin: for encoding",
              new Edit("index/build/Margins.java", "0.501 * Math.sqrt(features)", "0")),
          new Variant(
              "a bound without its margin: for float32 sums",
              new Edit("index/build/Margins.java", "(features + 8) * 0x1p-23", "0")),
          new Variant(
              "a bound without its margin: for float32 positions",
              new Edit("index/build/Margins.java", "0x1p-22 * norm + TINY", "0")),
          new Variant(
              "a bound without its margin: for the triangle bound",
              new Edit("solve/bank/Triangle.java", "* (1 + 1e-12) + 1e-150", "")),
          new Variant(
              "a bound without its margin: for a probe's distances in float32",
              new Edit(
                  "solve/protocol/Codec.java",
                  "< square ? Math.nextUp(distance) : distance",
                  "< square ? distance : distance")),
          new Variant(
              "a bound without its margin: a distance of 0 passes for equality",
              new Edit("solve/bank/Triangle.java", "&& Arrays.equals(p, q)", "")),
          new Variant(
              "a bound without its margin: a score of 0 passes for equal neighbors",
              new Edit("solve/bank/Triangle.java", "&& asFarAsItsTwins(p, q)", "")),
          new Variant(
              "a cut-off without an id settles ties",
              new Edit(
                  "solve/protocol/Cutoff.java",
                  "named(cutoff) && bound.compareTo",
                  "bound.compareTo")),
          new Variant(
              "an id that leaves without need",
              new Edit(
                  "solve/consortium/Standings.java",
                  "best = best.subList(0, (int) reaching(score()));",
                  "best = inOrder(best.subList(0, (int) reaching(score())));")),
          new Variant(
              "a damaged block of an index is believed",
              new Edit(
                  "index/store/FileBlocks.java",
                  "checksum(part, at, item, 0, end) == (int) INT.get(item, end)",
                  "true")),
          DEAD_WITNESS,
          OWN_WITNESS);

  private PlantedBugs() {}

  public static void main(String[] args) throws IOException {
    boolean allCaught = true;
    for (Variant bug :
        Iterables.concat(
            BUGS, SolverBugs.ALL, Lists.transform(STAGED, Staged::bug), InWaves.BUGS.keySet())) {
      if (args.length < 3 || bug.name().contains(args[2])) {
        allCaught &= firstFailure(bug, args[0], args[1]).isPresent();
      }
    }
    System.exit(allCaught ? 0 : 1);
  }

  static Optional<String> firstFailure(Variant bug, String seeds, String threads)
      throws IOException {
    return firstFailure(bug, seeds, threads, "");
  }

  /** Passes over the failures that lack a text. */
  static Optional<String> firstFailure(Variant bug, String seeds, String threads, String text)
      throws IOException {
    return firstFailure(bug, Trial.Kind.PLAIN, seeds, threads, text);
  }

  static Optional<String> firstFailure(
      Variant bug, Enum<?> kindOrScene, String seeds, String threads, String text)
      throws IOException {
    Process sweep = bug.sweep("0", seeds, threads, kindOrScene.name()).start();
    try (var output = sweep.inputReader(UTF_8)) {
      Optional<String> failure =
          output
              .lines()
              .filter(line -> line.startsWith(Sweep.FAILED) && line.contains(text))
              .findFirst();
      // A late seed warns that the next change may deal none that catches it.
      System.out.println(bug.name() + "\n    " + failure.orElse("NOT CAUGHT"));
      return failure;
    } finally {
      sweep.destroyForcibly();
    }
  }
}
