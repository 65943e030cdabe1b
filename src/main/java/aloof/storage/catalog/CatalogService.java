package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.proto.CatalogResult;
import aloof.proto.CatalogUpdate;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadReceipts;
import aloof.proto.LoadsQuery;
import aloof.proto.NodeHeartbeat;
import aloof.proto.NodeHeartbeatReply;
import aloof.proto.NoteNames;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Role;
import aloof.task.Batcher;
import aloof.task.Scheduler;
import aloof.task.SharedRounds;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;

/**
 * A member's answers to the bank's nodes and loaders. Hundreds may call at one moment, and Raft's
 * threads get no more of a core than each of theirs. So they share their reads of the log, and its
 * entries.
 */
public final class CatalogService {
  private static final Duration HOLD_TIME = Duration.ofSeconds(4);
  private static final Duration HOLD_POLL = Duration.ofMillis(20);

  /** Room for the commits of a large bank's day. A larger entry would hold up Raft's heartbeats. */
  private static final int MOST_BATCH_BYTES = 1 << 20;

  /** With the command's own time, this is within a caller's 20 s. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(10);

  // With so many loads under way, a member's entries of commits are this far apart for each.
  private static final int CROWD = 32;
  private static final Duration GAP_A_LOAD = Duration.ofNanos(500_000);
  private static final Duration LONGEST_GAP = Duration.ofMillis(100);

  /** A day's load takes seconds. One that began earlier is a large one, or was given up. */
  private static final Duration UNDER_WAY_FOR = Duration.ofSeconds(30);

  private record Hold(long ticket, long untilNanos) {}

  private final String self;
  private final Bank bank;
  private final Catalog catalog;
  private final Roster roster;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final SharedRounds founding;
  private final SharedRounds catchUp;
  private final Batcher<CatalogCommand, CatalogResult> commands;
  private volatile Hold hold;

  public CatalogService(
      String self,
      Bank bank,
      Catalog catalog,
      Roster roster,
      ReplicatedLog log,
      Scheduler scheduler) {
    this.scheduler = scheduler;
    this.hold = new Hold(0, scheduler.nanos());
    this.self = self;
    this.bank = bank;
    this.catalog = catalog;
    this.roster = roster;
    this.log = log;
    this.founding = new SharedRounds(bank::found, scheduler);
    this.catchUp = new SharedRounds(bank::catchUp, scheduler);
    this.commands =
        new Batcher<>(
            bank::submitAll,
            CatalogCommand::getSerializedSize,
            MOST_BATCH_BYTES,
            LONGEST_TURN,
            scheduler);
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.COMMAND, this::command);
    endpoint.serve(BankCalls.QUERY, (_, query) -> query(query));
    endpoint.serve(BankCalls.REVISION, (_, _) -> revision());
    endpoint.serve(
        BankCalls.HOLD,
        (_, request) -> {
          hold = new Hold(request.getTicket(), scheduler.nanos() + HOLD_TIME.toNanos());
          return BankCalls.VOID;
        });
    endpoint.serve(BankCalls.HEARTBEAT, this::heartbeat);
    endpoint.serve(
        BankCalls.DOUBT,
        (_, machine) -> {
          bank.doubt(machine.getName());
          return BankCalls.VOID;
        });
    endpoint.serve(
        BankCalls.HEALTH,
        (_, _) -> {
          catchUp.run();
          return bank.health();
        });
    endpoint.serve(
        BankCalls.LOADS,
        (_, query) -> {
          catchUp.run();
          return LoadReceipts.newBuilder().addAllReceipts(receipts(query)).build();
        });
    endpoint.serve(
        BankCalls.CHANGES,
        (_, query) -> {
          catchUp.run();
          return catalog.changes(query, scheduler.now());
        });
    endpoint.serve(
        BankCalls.NOTE,
        (_, note) -> {
          catchUp.run();
          return catalog.note(note.getName());
        });
    endpoint.serve(
        BankCalls.NOTE_NAMES,
        (_, prefix) -> {
          catchUp.run();
          return NoteNames.newBuilder().addAllNames(catalog.noteNames(prefix.getName())).build();
        });
  }

  private List<LoadReceipt> receipts(LoadsQuery query) {
    if (query.getGroundsCount() > 0) {
      return catalog.restingOn(query.getGroundsList());
    }
    if (query.hasVersionedExcept()) {
      return catalog.versionedExcept(query.getVersionedExcept());
    }
    if (query.hasPosition()) {
      return catalog.receiptAt(query.getPosition()).stream().toList();
    }
    if (query.hasUndosAfter()) {
      return catalog.undosAfter(query.getUndosAfter(), query.getRestampedList());
    }
    return query.hasKey()
        ? catalog.receipt(query.getKey()).stream().toList()
        : bank.loads(query.getLimit());
  }

  private CatalogReply command(Caller caller, CatalogCommand command) {
    boolean allowed =
        switch (command.getKindCase()) {
          case ABORT_TICKET -> caller.role() != Role.BACKUP;
          case BEGIN_RESTORE -> caller.role() == Role.BACKUP;
          case BEGIN_COMPACTIONS, SWAPS -> caller.role().serves();
          case BEGIN,
              COMMIT,
              ID_SALT,
              END_UNDO,
              EXPIRE,
              KEEP_MILLIS,
              RETIRE_MACHINE,
              READMIT_MACHINE,
              MOVE_MACHINE ->
              caller.role() == Role.GATEWAY || caller.role() == Role.CLIENT;
          case SCHEMA -> command.getSchema().hasPseudonymKey() && caller.role() == Role.CLIENT;
          case FOUND,
              BEGIN_COMPACTION,
              SWAP,
              PIN_SNAPSHOT,
              SKIP_TO,
              NEW_HISTORY,
              RETIRE_SNAPSHOT,
              PRESENT,
              AWAY,
              SPARE,
              AGES,
              BATCH,
              KIND_NOT_SET ->
              false;
        };
    if (!allowed) {
      throw new Refusal("A " + caller.role() + " may not send " + command.getKindCase() + ".");
    }
    if (command.hasCommit() || command.hasExpire()) {
      awaitHold(
          command.hasCommit() ? command.getCommit().getWritten().getTicket() : command.getTicket());
    }
    CatalogCommand.Builder signed = command.toBuilder().setNotesRepeat(command.hasBegin());
    if (command.hasBegin()) {
      signed.setSalt(scheduler.randomLong());
    }
    if (command.hasCommit() && caller.role() != Role.GATEWAY) {
      signed.getCommitBuilder().getReceiptBuilder().setBy(caller.name());
    }
    if (command.hasExpire()) {
      signed.getExpireBuilder().setBy(caller.name());
    }
    if (command.hasKeepMillis()) {
      signed.setBy(caller.name());
    }
    if (command.hasBeginCompactions()) {
      // Most of those who must wait learn it without a write to the log.
      if (!CompactionQuota.admits(catalog.head(), scheduler.now().toEpochMilli())) {
        return CatalogReply.getDefaultInstance();
      }
      signed.setMostCompactions(CompactionQuota.most(catalog.head()));
    }
    CatalogResult result =
        commands.ask(signed.build(), command.hasCommit() ? gap() : Duration.ZERO);
    if (result.hasRefusal()) {
      throw new Refusal(result.getRefusal());
    }
    var reply = CatalogReply.newBuilder().setResult(result);
    if (command.hasBegin() || command.hasBeginRestore() || result.getOvertaken()) {
      reply.setUpdate(
          query(CatalogQuery.newBuilder().setMinRevision(result.getRevision()).build()));
    }
    return reply.build();
  }

  /**
   * An entry costs each member many times what a commit in it does. Unpaced, a large bank's commits
   * make entries as fast as the leader's core can. The last loads find few others, and don't wait.
   */
  private Duration gap() {
    long lately = scheduler.now().plus(Catalog.LOAD_LIFE).minus(UNDER_WAY_FOR).toEpochMilli();
    long loads =
        catalog.head().getOpenTicketsList().stream()
            .filter(ticket -> ticket.getExpiresMillis() > lately)
            .count();
    return loads < CROWD
        ? Duration.ZERO
        : Comparators.min(GAP_A_LOAD.multipliedBy(loads), LONGEST_GAP);
  }

  private CatalogHead revision() {
    CatalogHead head = catalog.head();
    return CatalogHead.newBuilder()
        .setRevision(head.getRevision())
        .setHistory(head.getHistory())
        .setMemberStart(head.getMemberStart())
        .build();
  }

  /** Gives an undo or an expiry a gap in a stream of loads. Nothing rests on it. */
  private void awaitHold(long ticket) {
    Hold now = hold;
    while (now.ticket() != ticket
        && scheduler.nanos() - now.untilNanos() < 0
        && catalog.head().getOpenTicketsList().stream()
            .anyMatch(open -> open.getNumber() == now.ticket())) {
      scheduler.sleep(HOLD_POLL);
    }
  }

  /** Any member's state was committed once, so it serves wherever it is new enough. */
  private CatalogUpdate query(CatalogQuery query) {
    if (catalog.head().getRevision() == 0) {
      founding.run();
    }
    CatalogHead head = catalog.head();
    if (query.getLatest()
        || head.getRevision() < query.getMinRevision()
        || head.getPosition() < query.getMinPosition()) {
      catchUp.run();
    }
    CatalogUpdate.Builder update = catalog.update(query);
    update.addAllDown(roster.summary(update.getHead().getLayout()).down());
    return CatalogDeltas.shorten(update, query);
  }

  private NodeHeartbeatReply heartbeat(Caller caller, NodeHeartbeat beat) {
    CatalogHead head = catalog.head();
    if (caller.name().equals(self)) {
      // Until the founding, the nodes beat at the pace of the bank that their configs name.
      if (head.getRevision() > 0) {
        roster.expect(head.getLayout().getMachinesCount());
      }
      roster.tick();
    }
    // A process at another address is answered all the same, and so learns why it may not serve.
    BankMachine sender = Roster.sender(caller.name(), beat);
    if (MachineAddresses.objection(bank.placement(), sender).isEmpty()) {
      roster.hear(caller.name(), beat);
    }
    Roster.Summary summary = roster.summary(head.getLayout());
    return NodeHeartbeatReply.newBuilder()
        .setCurrent(log.voting() && log.leader().isPresent())
        .setHistory(head.getHistory())
        .setRevision(head.getRevision())
        .addAllDown(summary.down())
        .addAllFull(summary.full())
        .addAllSlow(summary.slow())
        .build();
  }
}
