package aloof.server.succession;

import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.ratis.SeatTransfer;
import aloof.server.monitoring.Metrics;
import aloof.server.monitoring.Readiness;
import aloof.server.process.ProcessContext;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a member's duties while the process holds a seat in its site's Raft group. */
public final class SeatKeeper {
  private static final System.Logger LOG = System.getLogger("aloof.server");

  /**
   * What a member does while it holds the seat.
   *
   * @param start is run once the log has started
   * @param lacking why the member is not ready, if it isn't
   */
  public record Duties(
      Runnable start, Supplier<Optional<String>> lacking, Consumer<Metrics> metrics) {}

  private record Seated(HeldSeat seat, Duties duties) {}

  private final ProcessContext context;
  private final Function<HeldSeat, Duties> assemble;
  private final SeatTransfer transfer;
  private volatile @Nullable Seated seated;
  private Runnable tidy = () -> {};

  /** Takes the seat that the process has now, if any, and starts nothing. */
  public SeatKeeper(ProcessContext context, Function<HeldSeat, Duties> assemble) {
    this.context = context;
    this.assemble = assemble;
    transfer =
        new SeatTransfer(
            context.self.role(),
            context.seats,
            context.network,
            context.endpoint,
            context.scheduler);
    if (context.seatIn(context.seats.current()).isPresent()) {
      context.awaitSeating();
    }
    dropLogOfAnotherFounding();
    Seating seating = context.seats.current();
    seated = context.seatIn(seating).isPresent() ? sit(seating) : null;
  }

  /** Says what to run while the process has no seat, and takes none. Call it before the start. */
  public void whenSeatless(Runnable tidy) {
    this.tidy = tidy;
  }

  public void start() {
    seated().ifPresent(this::begin);
    context.scheduler.start("seat", this::follow);
  }

  public boolean isSeated() {
    return seated != null;
  }

  public Optional<String> lacking() {
    return seated()
        .map(now -> Readiness.lackingOf(context, now.seat().log).or(now.duties().lacking()))
        .orElseGet(() -> Readiness.lackingSeat(context.self.name(), context.seats.current()));
  }

  public void addTo(Metrics metrics) {
    seated()
        .ifPresent(
            now -> {
              metrics.raft(now.seat().log);
              now.duties().metrics().accept(metrics);
            });
  }

  private Optional<Seated> seated() {
    return Optional.ofNullable(seated);
  }

  private Seated sit(Seating seating) {
    HeldSeat seat = new HeldSeat(context, seating);
    MovedSeat.serve(seat);
    return new Seated(seat, assemble.apply(seat));
  }

  private void begin(Seated now) {
    transfer.take(now.seat().log);
    now.seat().log.start();
    now.duties().start().run();
  }

  private void follow() {
    try {
      while (true) {
        CompletableFuture<Void> change = context.seats.nextChange();
        dropLogOfAnotherFounding();
        Seating seating = context.seats.current();
        Optional<SeatHolder> given = context.seatIn(seating);
        if (seated().filter(now -> now.seat().config.isSeatedIn(seating)).isEmpty()) {
          seated().ifPresent(this::leave);
          if (given.isPresent()) {
            LOG.log(Level.INFO, "Takes a seat in its Raft group.");
            Seated now = sit(seating);
            seated = now;
            begin(now);
          }
        }
        if (given.isEmpty()) {
          tidy.run();
          lacking().ifPresent(why -> LOG.log(Level.WARNING, why));
        }
        context.scheduler.join(CompletableFuture.anyOf(change, superseded()));
      }
    } catch (RuntimeException e) {
      // A process that ran on would seem to fill its seat, and never be replaced.
      ProcessContext.stop("It can't follow a change of its Raft group's members: " + e);
    }
  }

  private CompletableFuture<Void> superseded() {
    return seated().map(now -> now.seat().log.superseded()).orElseGet(CompletableFuture::new);
  }

  private void dropLogOfAnotherFounding() {
    if (superseded().isDone() || context.raft.isOfAnotherFounding(context.seats)) {
      seated().ifPresent(this::leave);
      context.raft.setAside();
    }
  }

  private void leave(Seated was) {
    LOG.log(Level.INFO, "Leaves its seat in its Raft group.");
    seated = null;
    transfer.leave(was.seat().log, was.seat()::close);
  }
}
