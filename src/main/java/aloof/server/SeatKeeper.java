package aloof.server;

import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a member's duties while the process holds a seat in its site's Raft group. */
final class SeatKeeper {
  private static final System.Logger LOG = System.getLogger("aloof.server");

  /**
   * @param start is run once the log has started
   * @param lacking why the member is not ready, if it isn't
   */
  record Duties(Runnable start, Supplier<Optional<String>> lacking, Consumer<Metrics> metrics) {}

  private record Seated(Tenure tenure, Duties duties) {
    void start() {
      tenure.log.start();
      duties.start().run();
    }
  }

  private final ProcessContext context;
  private final Function<Tenure, Duties> assemble;
  private volatile @Nullable Seated seated;

  /** Takes the seat that the process has now, if any, and starts nothing. */
  SeatKeeper(ProcessContext context, Function<Tenure, Duties> assemble) {
    this.context = context;
    this.assemble = assemble;
    if (context.seatIn(context.seats.current()).isPresent()) {
      context.awaitSeating();
    }
    Seating seating = context.seats.current();
    seated = context.seatIn(seating).isPresent() ? sit(seating) : null;
  }

  void start() {
    seated().ifPresent(Seated::start);
    context.scheduler.start("seat", this::follow);
  }

  boolean isSeated() {
    return seated != null;
  }

  Optional<String> lacking() {
    return seated()
        .flatMap(now -> Readiness.lackingOf(now.tenure().log).or(now.duties().lacking()));
  }

  void addTo(Metrics metrics) {
    seated()
        .ifPresent(
            now -> {
              metrics.raft(now.tenure().log);
              now.duties().metrics().accept(metrics);
            });
  }

  private Optional<Seated> seated() {
    return Optional.ofNullable(seated);
  }

  private Seated sit(Seating seating) {
    Tenure tenure = new Tenure(context, seating);
    return new Seated(tenure, assemble.apply(tenure));
  }

  private void follow() {
    try {
      while (true) {
        CompletableFuture<Void> change = context.seats.nextChange();
        Seating seating = context.seats.current();
        Optional<SeatHolder> given = context.seatIn(seating);
        if (!given.equals(seated().map(now -> now.tenure().config.holder()))) {
          seated().ifPresent(this::leave);
          if (given.isPresent()) {
            LOG.log(Level.INFO, "Takes a seat in its Raft group.");
            Seated now = sit(seating);
            seated = now;
            now.start();
          }
        }
        context.scheduler.join(change);
      }
    } catch (RuntimeException e) {
      // A process that ran on would seem to fill its seat, and never be replaced.
      ProcessContext.stop("It can't follow a change of its Raft group's members: " + e);
    }
  }

  private void leave(Seated was) {
    LOG.log(Level.INFO, "Its seat in its Raft group was handed over.");
    seated = null;
    was.tenure().close();
  }
}
