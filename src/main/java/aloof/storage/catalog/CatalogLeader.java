package aloof.storage.catalog;

import static aloof.model.Limits.COPIES;

import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.BankMachine.State;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.proto.WriteTicket;
import aloof.raft.ReplicatedLog;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The catalog leader's duties: it admits machines, replaces silent and failing ones, and ends stale
 * tickets and the time for undoing loads.
 */
public final class CatalogLeader {
  private static final Duration LEAST_GRACE = Duration.ofSeconds(30);
  private static final Duration MOST_GRACE = Duration.ofMinutes(15);

  /** The more there is to copy, the longer it pays to wait for a machine: 100 s a gigabyte. */
  private static final long GRACE_BYTES_PER_SECOND = 10_000_000;

  static final Duration UNDO_TIME = Duration.ofHours(24);

  /** So that one entry, and one look at each partition, ends the time of many loads. */
  private static final Duration UNDO_SLACK = Duration.ofHours(1).minus(WriteTimer.GRAIN);

  private static final Duration SAVE_AGES_AFTER = Duration.ofMinutes(15);

  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private final Bank bank;
  private final Catalog catalog;
  private final Roster roster;
  private final ReplicatedLog log;
  private final WriteTimer timer;

  public CatalogLeader(
      Bank bank, Catalog catalog, Roster roster, ReplicatedLog log, Scheduler scheduler) {
    this.catalog = catalog;
    this.bank = bank;
    this.roster = roster;
    this.log = log;
    this.timer = new WriteTimer(scheduler);
    catalog.onMove(this::observe);
  }

  private void observe() {
    timer.observe(
        catalog.head(), catalog.receipts(1).stream().mapToLong(LoadReceipt::getPosition).sum());
  }

  /** For every member, since any may come to lead. */
  public void step() {
    observe();
    if (log.leader().isPresent()) {
      bank.open();
    }
    if (log.leaderTerm() == 0) {
      return;
    }
    for (WriteTicket ticket : bank.found().getOpenTicketsList()) {
      Duration life = ticket.getKey().isEmpty() ? Catalog.COMPACTION_LIFE : Catalog.LOAD_LIFE;
      if (timer.age(ticket).compareTo(life) > 0) {
        bank.submit(CatalogCommand.newBuilder().setAbortTicket(ticket.getNumber()));
      }
    }
    Placement placement = bank.placement();
    for (BankMachine node : roster.present()) {
      BankLayout layout = catalog.head().getLayout();
      // Most are as the catalog has them, and a search for each would cost the square of a bank.
      if (!bank.placement().machine(node.getName()).equals(Optional.of(node))
          && MachineAddresses.present(layout, node).getEpoch() != layout.getEpoch()) {
        LOG.log(System.Logger.Level.INFO, "Taking in " + node.getName() + ".");
        bank.submit(CatalogCommand.newBuilder().setPresent(node));
      }
    }
    bank.spareMembers();
    replaceUnfit(placement);
    if (timer.olderThan(UNDO_TIME.plus(UNDO_SLACK)) > 0) {
      bank.submit(CatalogCommand.newBuilder().setEndUndo(timer.olderThan(UNDO_TIME) + 1));
    }
    if (timer.isUnsavedFor(SAVE_AGES_AFTER)) {
      bank.submit(CatalogCommand.newBuilder().setAges(timer.ages()));
    }
  }

  private void replaceUnfit(Placement placement) {
    List<BankMachine> active =
        placement.machines().stream().filter(m -> m.getState() == State.ACTIVE).toList();
    List<String> down =
        active.stream()
            .map(BankMachine::getName)
            .filter(m -> roster.unfitFor(m).isPresent())
            .toList();
    // With many machines down the cause is likely the network, and copying would fill the rest.
    if (down.isEmpty() || active.size() <= COPIES || 3 * down.size() > active.size() + 1) {
      return;
    }
    long bytes =
        catalog.partitions().stream().mapToLong(p -> PieceLists.bytes(p.getPiecesList())).sum();
    Duration copying = Duration.ofSeconds(bytes * COPIES / active.size() / GRACE_BYTES_PER_SECOND);
    for (String node : down) {
      Duration grace = roster.scaled(LEAST_GRACE).plus(copying);
      Duration outage = roster.unfitFor(node).orElse(Duration.ZERO);
      if (outage.compareTo(grace) > 0 || outage.compareTo(MOST_GRACE) > 0) {
        String fault = roster.isUp(node) ? " has a failing disk." : " is silent.";
        LOG.log(System.Logger.Level.WARNING, node + fault + " Others now take its copies.");
        bank.submit(CatalogCommand.newBuilder().setAway(node));
        return;
      }
    }
  }
}
