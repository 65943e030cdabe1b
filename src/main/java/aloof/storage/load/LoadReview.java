package aloof.storage.load;

import aloof.model.Rows;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogUpdate;
import aloof.proto.Detour;
import aloof.proto.LoadCheckReply;
import aloof.proto.LoadCheckRequest;
import aloof.proto.LoadReach;
import aloof.proto.PieceRef;
import aloof.proto.RivalQuery;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A loader's last step before the commit. For each partition, two machines confirm that they hold
 * the load's pieces, fetching any they lack: nothing repairs uncommitted pieces, and disks may have
 * been lost since the upload.
 */
public final class LoadReview {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final long ticket;
  private final Map<Integer, List<PieceRef>> pieces;
  private final Fanout fanout;

  LoadReview(CatalogCommand.Written written, Fanout fanout) {
    this.ticket = written.getTicket();
    this.pieces = PieceLists.byPartition(written.getPiecesList());
    SetMultimap<Integer, String> lacking = HashMultimap.create();
    Placement placement = fanout.target().get().placement();
    for (Detour detour : written.getDetoursList()) {
      // A restore may have changed the number of partitions.
      if (detour.getPartition() < placement.partitions()) {
        placement.holders(detour.getPartition()).stream()
            .map(BankMachine::getName)
            .filter(holder -> !detour.getMachinesList().contains(placement.indexOf(holder)))
            .forEach(holder -> lacking.put(detour.getPartition(), holder));
      }
    }
    // They may be slow, and would have to fetch what they lack.
    this.fanout = fanout.withBehind(lacking::containsEntry);
  }

  /** Has a commit's pieces confirmed again, if the catalog no longer trusts the last answers. */
  static void renew(
      CatalogCommand.Commit.Builder commit,
      CatalogUpdate now,
      BankCaller peers,
      Scheduler scheduler) {
    if (Catalog.needsNewReview(commit, now.getHead())) {
      var fanout = new Fanout(Target.following(now, peers, scheduler), peers, scheduler);
      new LoadReview(commit.getWritten(), fanout).run(false);
      commit
          .setLayoutEpoch(now.getHead().getLayout().getEpoch())
          .setIfLife(Catalog.life(now.getHead()))
          // A bank that was put back may have other records than those that were compared.
          .getReceiptBuilder()
          .clearReach();
    }
  }

  /** The counts of several checks together. */
  public static LoadCheckReply sum(Stream<LoadCheckReply> replies) {
    return replies.reduce(
        LoadCheckReply.getDefaultInstance(),
        (a, b) ->
            LoadCheckReply.newBuilder()
                .setReplaced(a.getReplaced() + b.getReplaced())
                .setRemoved(a.getRemoved() + b.getRemoved())
                .setRepeats(a.getRepeats() + b.getRepeats())
                .setContested(a.getContested() || b.getContested())
                .setEarliestMillis(Math.min(earliest(a), earliest(b)))
                .build());
  }

  private static long earliest(LoadCheckReply checked) {
    return checked.hasEarliestMillis() ? checked.getEarliestMillis() : Rows.NO_TIME;
  }

  /** For the receipt of a load that was compared at this position or a later one. */
  static LoadReach reach(LoadCheckReply checked, long position) {
    long day = Math.floorDiv(earliest(checked), DAY_MILLIS);
    return LoadReach.newBuilder()
        .setFromMillis(LongMath.saturatedMultiply(day, DAY_MILLIS))
        .setCheckedPosition(position)
        .build();
  }

  /**
   * With {@code compare}, the first machine also looks for repeated ids and counts replaced rows.
   */
  LoadCheckReply run(boolean compare) {
    try {
      List<Fanout.Answer<LoadCheckReply>> first =
          ask(compare, RivalQuery.getDefaultInstance(), 0, Map.of());
      if (fanout.target().get().leastCopies() > 1) {
        Map<Integer, String> asked = new HashMap<>();
        first.forEach(answer -> answer.partitions().forEach(p -> asked.put(p, answer.machine())));
        ask(false, RivalQuery.getDefaultInstance(), 0, asked);
      }
      return sum(first.stream().map(Fanout.Answer::reply));
    } catch (Unavailable e) {
      throw new Unavailable("The load is not stored. " + e.getMessage(), e);
    }
  }

  /** Whether the load may overrule one of these changes, up to this position at least. */
  boolean isContested(RivalQuery rivals, long position) {
    return ask(true, rivals, position, Map.of()).stream()
        .anyMatch(answer -> answer.reply().getContested());
  }

  private List<Fanout.Answer<LoadCheckReply>> ask(
      boolean compare, RivalQuery rivals, long position, Map<Integer, String> except) {
    Target known = fanout.target().get();
    return fanout.insist(
        pieces.keySet(),
        except,
        BankCalls.CHECK,
        (partitions, patient) -> {
          var request =
              LoadCheckRequest.newBuilder()
                  .setTicket(ticket)
                  .setMinPosition(Math.max(known.position(), position))
                  .setRivals(rivals)
                  .setHistory(known.history())
                  .setPatient(patient)
                  .setCompare(compare);
          partitions.forEach(p -> request.addAllPieces(pieces.getOrDefault(p, List.of())));
          return request.build();
        });
  }
}
