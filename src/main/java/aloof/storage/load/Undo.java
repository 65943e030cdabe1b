package aloof.storage.load;

import static java.util.stream.Collectors.toSet;

import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.proto.CatalogResult;
import aloof.proto.CatalogUpdate;
import aloof.proto.HoldRequest;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.RowExpiry;
import aloof.proto.UndoReply;
import aloof.proto.UndoRequest;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.task.Scheduler;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a load back with a new one. The nodes find each of its ids' previous versions, and store
 * them again. The commit holds only if no other change came after they looked, since that change
 * could have touched one of the ids. A later load that was itself taken back has touched nothing.
 */
final class Undo {
  private static final int ATTEMPTS = 20;

  private final LoadReceipt load;
  private final LoadReceipt claim;
  private final String key;
  private final Optional<Precondition> precondition;
  private final BankCaller peers;
  private final Scheduler scheduler;

  Undo(
      LoadReceipt load,
      LoadReceipt claim,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    this.precondition = precondition;
    this.load = load;
    this.claim = claim;
    this.key = claim.getKey();
    this.peers = peers;
    this.scheduler = scheduler;
  }

  BankClient.Undone run() {
    CatalogReply begun = command(CatalogCommand.newBuilder().setBegin(key));
    if (begun.getResult().hasReceipt()) {
      return new BankClient.Undone(
          earlier(begun.getResult().getReceipt()), true, begun.getResult().getRevision());
    }
    long ticket = begun.getResult().getTicket();
    var fanout =
        new Fanout(Target.following(begun.getUpdate(), peers, scheduler), peers, scheduler);
    try {
      CatalogResult done = commit(begun.getResult(), fanout);
      return new BankClient.Undone(done.getReceipt(), false, done.getRevision());
    } catch (Refusal e) {
      // The same undo may be under way with a newer etag.
      var abort =
          CatalogCommand.newBuilder().setAbortTicket(ticket).setUnlessShared(e instanceof Conflict);
      long revision = command(abort).getResult().getRevision();
      // The load that touched the ids may be this same undo, sent twice.
      LoadReceipt twin = receiptOf(key).orElseThrow(() -> causeOf(e, fanout));
      return new BankClient.Undone(earlier(twin), true, revision);
    }
  }

  /** A twin that was refused has ended the shared ticket, and its reason is this one's too. */
  private Refusal causeOf(Refusal refusal, Fanout fanout) {
    try {
      if (Catalog.ABORTED.equals(refusal.getMessage())) {
        ask(fanout, head(), 0);
      }
      return refusal;
    } catch (Refusal cause) {
      return cause;
    }
  }

  private Optional<LoadReceipt> receiptOf(String loadKey) {
    var query = LoadsQuery.newBuilder().setKey(loadKey).build();
    return peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList().stream().findFirst();
  }

  private LoadReceipt earlier(LoadReceipt receipt) {
    if (receipt.getUndoes() != load.getPosition()) {
      throw new Refusal("A load has taken the key '" + key + "', which its undo needs.");
    }
    return receipt;
  }

  private boolean undoneBetween(CatalogHead earlier, CatalogHead later) {
    UndoChains chains = UndoChains.read(peers);
    return !chains.upTo(earlier.getPosition()).equals(chains.upTo(later.getPosition()));
  }

  /**
   * An expiry's undo passes over the ids that this load had touched, so their rows come back now:
   * they are found as if neither the expiry nor anything taken back since had happened.
   */
  private List<Long> skipped(CatalogHead head, UndoChains chains) {
    NavigableSet<Long> expiries = chains.expiriesUndoneSince(load.getPosition(), head);
    // This would only repeat the first undo, which left out the rows that had expired then.
    long first = chains.undoneBy(load.getUndoes());
    if (first > 0 && expiries.higher(first) != null) {
      throw new Refusal(
          "An expiry was undone after '%s'. Undo the change at position %d itself, by its own key."
              .formatted(load.getKey(), first));
    }
    Long oldest = expiries.ceiling(Catalog.undoableFrom(head));
    return oldest == null || load.getExpiry()
        ? List.of()
        : chains.without(load.getPosition()).cancelledAfter(oldest - 1).stream()
            .filter(position -> position < load.getPosition())
            .toList();
  }

  /**
   * Undoing an undo only gives that undo's ids their rows back. Which rows an expiry leaves depends
   * on all earlier changes, so none of those may have been taken back or put back since.
   */
  private void requireSamePast(CatalogHead head, UndoChains chains) {
    Set<Long> expiries =
        head.getExpiriesList().stream().map(RowExpiry::getPosition).collect(toSet());
    Set<Long> cancelled = chains.cancelledAfter(load.getPosition());
    boolean ofExpiry = expiries.contains(chains.root(load.getPosition()));
    for (LoadReceipt later : chains.undos().reversed()) {
      if (later.getPosition() > load.getPosition()
          && later.getUndoes() < load.getPosition()
          && !cancelled.contains(later.getPosition())
          && (ofExpiry || expiries.contains(chains.root(later.getPosition())))) {
        throw new Refusal(
            "'%s' can't be undone while '%s' stands, since one of them concerns an expiry. Undo that first, or make the change anew."
                .formatted(load.getKey(), later.getKey()));
      }
    }
  }

  /** Such changes pass over expired rows without a trace, so those could wrongly come back. */
  private void requireNewestExpiry(CatalogHead head, UndoChains chains, Set<Long> cancelled) {
    Stream.concat(
            head.getExpiriesList().stream()
                .filter(RowExpiry::hasRecords)
                .map(RowExpiry::getPosition),
            chains.undos().stream()
                .filter(undo -> undo.getUndoes() < load.getPosition())
                .map(LoadReceipt::getPosition))
        .filter(position -> position > load.getPosition() && !cancelled.contains(position))
        .max(Long::compare)
        .ifPresent(
            position -> {
              throw new Refusal(
                  "The expiry '%s' can't be undone while the change at position %d stands. Undo that first."
                      .formatted(load.getKey(), position));
            });
  }

  /** An earlier undo may have been put back meanwhile, which an expiry has no ids to show. */
  private void requireNotUndone(UndoChains chains) {
    Optional<LoadReceipt> standing = chains.standingUndo(load.getPosition());
    if (standing.isPresent()) {
      throw precondition.isPresent()
          ? precondition.get().unmet()
          : new Refusal(
              "Nothing was changed, since '%s' is undone by '%s' now."
                  .formatted(load.getKey(), standing.get().getKey()));
    }
  }

  /** A row that was passed over is stored nowhere, so no undo can give it its turn. */
  private void requireNothingRestsOnIt(UndoChains chains) {
    var query = LoadsQuery.newBuilder().addAllGrounds(chains.chain(load.getPosition())).build();
    Set<Long> cancelled = chains.cancelledAfter(0);
    for (LoadReceipt later : peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList()) {
      if (!cancelled.contains(later.getPosition())) {
        throw new Refusal(
            "'%s' can't be undone while '%s' stands, which may have passed over rows for it. Undo that first, and then load it again under a new key."
                .formatted(load.getKey(), later.getKey()));
      }
    }
  }

  /** A load that is put back gets only the rows that it took at first. */
  private void requireSameGrounds(UndoChains chains) {
    long root = chains.root(load.getPosition());
    if (chains.standingUndo(root).isEmpty()) {
      return;
    }
    var query = LoadsQuery.newBuilder().setPosition(root).build();
    for (LoadReceipt first : peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList()) {
      Optional<LoadReceipt> undo = chains.shaking(first.getGrounds(), root);
      if (undo.isPresent()) {
        throw new Refusal(
            "'%s' can't be put back, since it has passed over rows whose ids '%s' has changed. Load it again under a new key."
                .formatted(first.getKey(), undo.get().getKey()));
      }
    }
  }

  private CatalogResult commit(CatalogResult begun, Fanout fanout) {
    long ticket = begun.getTicket();
    long epoch = fanout.target().get().placement().epoch();
    CatalogHead writtenAt = head();
    // Counting first spares a refused undo the writing.
    ask(fanout, writtenAt, 0);
    UndoReply changes = write(fanout, writtenAt, ticket);
    CatalogHead checkedAt = writtenAt;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      var commit =
          CatalogCommand.Commit.newBuilder()
              .setWritten(changes.getWritten())
              .setReceipt(receipt(changes))
              .addAllEmptyFeatures(new TreeSet<>(changes.getEmptyFeaturesList()))
              .putAllLargest(changes.getLargestMap())
              .setBegunRevision(begun.getRevision())
              .setLayoutEpoch(epoch)
              .setIfLife(Catalog.life(writtenAt))
              .setIfPosition(checkedAt.getPosition())
              .setIfHistory(checkedAt.getHistory())
              .setUnrepeatedSince(checkedAt.getRevision());
      CatalogReply reply = command(CatalogCommand.newBuilder().setCommit(commit));
      if (!reply.getResult().getOvertaken()) {
        return reply.getResult();
      }
      boolean unconfirmed = Catalog.needsNewReview(commit, reply.getUpdate().getHead());
      if (unconfirmed) {
        fanout =
            new Fanout(Target.following(reply.getUpdate(), peers, scheduler), peers, scheduler);
        epoch = fanout.target().get().placement().epoch();
      } else if (hasNoNewReceipt(reply.getUpdate(), checkedAt)
          && !expiredSince(writtenAt, reply.getUpdate().getHead(), changes)) {
        // Each snapshot applies the keep rule, which may be sooner than the nodes can look again.
        checkedAt = reply.getUpdate().getHead();
        continue;
      }
      peers.tellMembers(BankCalls.HOLD, HoldRequest.newBuilder().setTicket(ticket).build());
      checkedAt = head();
      if (ask(fanout, checkedAt, 0).getUntouched() != changes.getUntouched()
          || unconfirmed
          || expiredSince(writtenAt, checkedAt, changes)
          || checkedAt.getHistory() != writtenAt.getHistory()
          || undoneBetween(writtenAt, checkedAt)) {
        writtenAt = checkedAt;
        changes = write(fanout, writtenAt, ticket);
      }
    }
    throw new Unavailable(
        "Other loads kept overtaking the undo, which changed nothing. Try again.");
  }

  /** Whether no change was made or repeated since then. */
  private static boolean hasNoNewReceipt(CatalogUpdate now, CatalogHead then) {
    return now.getHead().getHistory() == then.getHistory()
        && now.getSeen().getPosition() <= then.getPosition()
        && now.getSeen().getRevision() <= then.getRevision();
  }

  /** The keep rule counts only if it has reached one of the undo's rows. */
  private static boolean expiredSince(CatalogHead then, CatalogHead now, UndoReply changes) {
    return now.getExpiriesList().stream()
        .filter(expiry -> expiry.getPosition() > then.getPosition())
        .anyMatch(
            expiry ->
                expiry.hasRecords() || expiry.getBeforeMillis() > changes.getEarliestMillis());
  }

  private CatalogHead head() {
    return peers
        .awaitCatalog(BankCalls.QUERY, CatalogQuery.newBuilder().setLatest(true).build())
        .getHead();
  }

  private UndoReply write(Fanout fanout, CatalogHead head, long ticket) {
    UndoReply changes = ask(fanout, head, ticket);
    new LoadReview(changes.getWritten(), fanout).run(false);
    return changes;
  }

  /**
   * The sum of all partitions' answers. Refuses unless they find each of the load's ids as it left
   * it.
   */
  private UndoReply ask(Fanout fanout, CatalogHead head, long ticket) {
    if (load.getPosition() < Catalog.undoableFrom(head)) {
      throw Catalog.tooLateToUndo();
    }
    // A bank that went back meanwhile may have given the position to another load.
    if (receiptOf(load.getKey()).filter(now -> now.getPosition() == load.getPosition()).isEmpty()) {
      throw new Refusal("The bank has lost the load '" + load.getKey() + "'.");
    }
    UndoChains chains = UndoChains.read(peers).upTo(head.getPosition());
    Set<Long> cancelled =
        load.getKeepsPast() ? chains.cancelledAfter(load.getPosition()) : Set.of();
    if (load.getExpiry()) {
      requireNewestExpiry(head, chains, cancelled);
    }
    List<Long> skipped = skipped(head, chains);
    if (load.getUndoes() > 0) {
      requireSamePast(head, chains);
    }
    var question =
        UndoRequest.newBuilder()
            .setLoad(load.getPosition())
            .setMinPosition(head.getPosition())
            .setHistory(head.getHistory())
            .setTicket(ticket)
            .addAllCancelled(cancelled)
            .addAllSkipped(skipped)
            .setExpiry(load.getExpiry())
            .build();
    UndoReply sum = gather(fanout, head, question);
    if (!load.getExpiry() && sum.getUntouched() != load.getIds()) {
      throw new Refusal(
          String.format(
              Locale.ROOT,
              "The load '%s' can't be undone: later loads have touched %,d of its %,d ids."
                  + " Undo those first, newest first.",
              load.getKey(),
              load.getIds() - sum.getUntouched(),
              load.getIds()));
    }
    requireNotUndone(chains);
    if (ticket == 0) {
      requireNothingRestsOnIt(chains);
      requireSameGrounds(chains);
      precondition.ifPresent(
          given -> requireNoRival(given, fanout, head, question, sum.getUntouched()));
    }
    return sum;
  }

  /**
   * A rival that stands hinders any undo of its ids. This counts those that were taken back too,
   * the load itself, and a repeat in its chain.
   */
  private void requireNoRival(
      Precondition given, Fanout fanout, CatalogHead head, UndoRequest question, long untouched) {
    long seen = given.seen().getPosition();
    if (given.changes(load.getPosition(), peers).getRepeated() || load.getPosition() > seen) {
      throw given.unmet();
    }
    List<Long> cancelled = question.getCancelledList().stream().filter(at -> at <= seen).toList();
    var stricter = question.toBuilder().clearCancelled().addAllCancelled(cancelled).build();
    if (cancelled.size() < question.getCancelledCount()
        && gather(fanout, head, stricter).getUntouched() != untouched) {
      throw given.unmet();
    }
  }

  private static UndoReply gather(Fanout fanout, CatalogHead head, UndoRequest question) {
    var sum = UndoReply.newBuilder().setEarliestMillis(Rows.NO_TIME);
    List<Integer> all = IntStream.range(0, head.getLayout().getPartitions()).boxed().toList();
    for (var answer :
        fanout.insist(
            all,
            Map.of(),
            BankCalls.UNDO,
            (partitions, _) -> question.toBuilder().addAllPartitions(partitions).build())) {
      UndoReply part = answer.reply();
      sum.setUntouched(sum.getUntouched() + part.getUntouched())
          .setAdded(sum.getAdded() + part.getAdded())
          .setReplaced(sum.getReplaced() + part.getReplaced())
          .setRemoved(sum.getRemoved() + part.getRemoved())
          .setUnchanged(sum.getUnchanged() + part.getUnchanged())
          .setEarliestMillis(Math.min(sum.getEarliestMillis(), part.getEarliestMillis()))
          .addAllEmptyFeatures(part.getEmptyFeaturesList())
          .mergeWritten(part.getWritten());
      part.getLargestMap()
          .forEach(
              (name, size) ->
                  sum.putLargest(name, Math.max(size, sum.getLargestOrDefault(name, 0))));
    }
    return sum.build();
  }

  private LoadReceipt receipt(UndoReply changes) {
    long rows = changes.getAdded() + changes.getReplaced() + changes.getRemoved();
    return claim.toBuilder()
        .setUndoes(load.getPosition())
        .setDigest(Hashing.sha256().hashString(key, StandardCharsets.UTF_8).toString())
        .setRows(rows)
        .setIds(changes.getUntouched())
        .setAdded(changes.getAdded())
        .setReplaced(changes.getReplaced())
        .setRemoved(changes.getRemoved())
        .setUnchanged(changes.getUnchanged())
        .build();
  }

  private CatalogReply command(CatalogCommand.Builder command) {
    return peers.awaitCatalog(BankCalls.COMMAND, command.build());
  }
}
