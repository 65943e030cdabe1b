package aloof.server.succession;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.MachineHealth;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.Member;
import aloof.server.process.ProcessContext;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.MachineAddresses;
import aloof.storage.catalog.Racks;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Gives the seat of a bank's member that is lost or retired to another of its machines, follows a
 * member that has moved, and spreads the seats over the racks. Every member runs it, and only the
 * leader hands over.
 */
public final class Succession {
  private static final System.Logger LOG = System.getLogger("aloof.server");
  private static final Duration DEFAULT_PATIENCE = Duration.ofMinutes(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final ProcessContext context;
  private final HeldSeat seat;
  private final Bank bank;
  private final Duration patience;
  private final Map<SeatHolder, String> obstacles = new HashMap<>();
  private long announced;

  public Succession(ProcessContext context, HeldSeat seat, Bank bank) {
    this.context = context;
    this.seat = seat;
    this.bank = bank;
    int seconds = context.config.getTakeoverSeconds();
    patience =
        seconds == 0 ? DEFAULT_PATIENCE : Duration.ofSeconds(Integer.toUnsignedLong(seconds));
  }

  public void runForever() {
    seat.foundOnce(() -> bank.lastMark().getPosition() > 0 || bank.head().getRestoring());
    while (true) {
      announce();
      if (seat.log.leaderTerm() != 0) {
        context.seats.current().getHoldersList().forEach(this::review);
      }
      seat.scheduler.sleep(PAUSE);
    }
  }

  /**
   * A silent machine may be up, and looking for members that its config names and that are gone. A
   * retired one may be such a member, with an empty disk and about to found the bank anew.
   */
  private void announce() {
    Seating seating = context.seats.committed();
    if (seating.getVersion() > 0) {
      boolean news = seating.getVersion() > announced;
      var _ =
          context.gossip.exchangeAll(
              bank.machines().stream()
                  .filter(machine -> news || !machine.getUp())
                  .map(MachineHealth::getAddress)
                  .toList());
      announced = seating.getVersion();
    }
  }

  private void review(SeatHolder holder) {
    List<MachineHealth> machines = bank.machines();
    Optional<MachineHealth> own =
        machines.stream().filter(machine -> machine.getName().equals(holder.getName())).findFirst();
    if (own.isEmpty()) {
      return;
    }
    Optional<Member> moved = moved(holder);
    if (moved.isPresent()) {
      handOver(holder, "has moved", moved.get());
    } else if (own.get().getRetired()) {
      standby(own.get(), machines, Long.MAX_VALUE)
          .ifPresent(next -> handOver(holder, "is retired", next));
    } else if (bank.outage(holder.getName()).compareTo(patience) > 0) {
      standby(own.get(), machines, Long.MAX_VALUE)
          .ifPresent(next -> handOver(holder, "is lost", next));
    } else if (2 * Racks.seatsBeside(own.get(), machines) > seat.config.size()
        && !holder.getName().equals(context.self.name())) {
      standby(own.get(), machines, Racks.seatsBeside(own.get(), machines) - 2)
          .ifPresent(next -> handOver(holder, "shares a rack with most members", next));
    }
  }

  private Optional<Member> moved(SeatHolder holder) {
    return bank.head().getLayout().getMachinesList().stream()
        .filter(machine -> MachineAddresses.isRegistered(machine, context.copy.value()))
        .filter(machine -> machine.getName().equals(holder.getName()))
        .filter(machine -> !machine.getAddress().equals(holder.getAddress()))
        .map(machine -> new Member(machine.getName(), machine.getAddress()))
        .findFirst();
  }

  /** From the rack with the fewest members that stay, if those are at most so many. */
  private Optional<Member> standby(MachineHealth leaving, List<MachineHealth> machines, long most) {
    List<MachineHealth> staying =
        machines.stream().filter(other -> !other.equals(leaving)).toList();
    // One that names no rack may be in any.
    ToLongFunction<MachineHealth> crowd =
        machine ->
            machine.getRack().isEmpty() ? staying.size() : Racks.seatsBeside(machine, staying);
    List<String> seated =
        context.seats.current().getHoldersList().stream().map(SeatHolder::getName).toList();
    return machines.stream()
        .filter(Bank::canTakeOver)
        .filter(
            machine -> !seated.contains(machine.getName()) && crowd.applyAsLong(machine) <= most)
        .min(Comparator.comparingLong(crowd))
        .map(machine -> new Member(machine.getName(), machine.getAddress()));
  }

  /** A failure must not hold up the other seats: this one may be waiting for one of them. */
  private void handOver(SeatHolder holder, String why, Member next) {
    try {
      seat.log.handOver(holder.getName(), next);
    } catch (Unavailable | Refusal e) {
      String obstacle = String.valueOf(e.getMessage());
      if (!obstacle.equals(obstacles.put(holder, obstacle))) {
        LOG.log(Level.WARNING, "A seat can't be handed over yet. " + obstacle);
      }
      return;
    }
    LOG.log(
        Level.WARNING,
        "%s %s. Its seat has gone to %s at %s."
            .formatted(holder.getName(), why, next.name(), next.address()));
  }
}
