package aloof.raft.ratis;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Bequest;
import aloof.proto.BequestQuery;
import aloof.proto.RaftStanding;
import aloof.proto.SeatHolder;
import aloof.proto.SeatReadiness;
import aloof.raft.membership.RaftConfig;
import aloof.raft.membership.Seats;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Moves a member's log and promises with its seat. The leaving member may hold one of only two
 * copies of a committed entry, so its successor starts from a copy of its closed folder.
 *
 * <p>A successor whose ticket is in the seating also starts from the leaving member's last standing
 * as its {@link VoteFloor}, and needs no other member for that. The standing is read after the old
 * holder knew the new seating, so it covers all that the seat had promised. The ticket was drawn
 * before that seating was committed, and is used once, so the new holder has promised nothing yet.
 * To the group, the seat has then only paused.
 *
 * <p>There is one for each process. {@link #take} and {@link #leave} are for one thread.
 */
public final class SeatTransfer {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final Duration PING = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private record Offer(RaftConfig held, Bequest bequest) {
    SeatHolder heir() {
      return held.seats().current().getHolders(held.seat());
    }
  }

  private final Role role;
  private final Seats seats;
  private final Network network;
  private final Scheduler scheduler;
  private final Method<BequestQuery, Bequest> list;
  private final Method<BequestQuery, BytesValue> read;
  private volatile long ticket;
  private volatile @Nullable RatisLog held;
  private volatile CompletableFuture<Void> left = new CompletableFuture<>();
  private final AtomicReference<@Nullable Offer> offer = new AtomicReference<>();

  /**
   * @param role the role in the members' certificates
   */
  public SeatTransfer(
      Role role, Seats seats, Network network, Endpoint endpoint, Scheduler scheduler) {
    this.role = role;
    this.seats = seats;
    this.network = network;
    this.scheduler = scheduler;
    ticket = scheduler.randomLong() | 1;
    BequestQuery query = BequestQuery.getDefaultInstance();
    list = new Method<>("raft.bequest", query, Bequest.getDefaultInstance(), Set.of(role));
    read = new Method<>("raft.bequeathed", query, BytesValue.getDefaultInstance(), Set.of(role));
    endpoint.serve(readiness(role), (_, _) -> describe());
    endpoint.serve(
        list,
        (caller, asked) ->
            offerTo(caller, asked).map(Offer::bequest).orElse(Bequest.getDefaultInstance()));
    endpoint.serve(read, this::read);
  }

  private static Method<Empty, SeatReadiness> readiness(Role role) {
    return new Method<>(
        "raft.readiness",
        Empty.getDefaultInstance(),
        SeatReadiness.getDefaultInstance(),
        Set.of(role));
  }

  private SeatReadiness describe() {
    RatisLog log = held;
    return SeatReadiness.newBuilder()
        .setTicket(ticket)
        .setVoting(log != null && log.voting())
        .build();
  }

  private static CompletableFuture<SeatReadiness> ask(String address, Role role, Network network) {
    return network
        .call(address, readiness(role), Empty.getDefaultInstance(), PING)
        .exceptionally(_ -> SeatReadiness.getDefaultInstance());
  }

  /** That of the process at an address, or 0 if none answers. */
  static CompletableFuture<Long> ticketOf(String address, Role role, Network network) {
    return ask(address, role, network).thenApply(SeatReadiness::getTicket);
  }

  /** Gives a log that is about to start whatever its seat's former holder has left. */
  public void take(RatisLog log) {
    RaftConfig config = log.config();
    boolean named = config.holder().getTicket() == ticket;
    ticket = scheduler.randomLong() | 1;
    offer.set(null);
    left = new CompletableFuture<>();
    held = log;
    String from = config.holder().getPredecessor();
    if (from.isEmpty() || (!named && Files.exists(config.folder()))) {
      return;
    }
    while (true) {
      try {
        fetch(from, config.folder()).filter(_ -> named).ifPresent(log::inherit);
        return;
      } catch (Unavailable | Refusal | IOException e) {
        LOG.log(WARNING, "The seat's log can't be had from " + from + ": " + e.getMessage());
      }
      if (!named || log.othersHaveTheLog() || !config.isSeatedIn(seats.current())) {
        return;
      }
      scheduler.sleep(PAUSE);
    }
  }

  private Optional<VoteFloor> fetch(String from, Path folder) throws IOException {
    if (scheduler.join(ticketOf(from, role, network)) == 0) {
      throw new Unavailable("It doesn't answer.");
    }
    var query = BequestQuery.newBuilder().setSeating(seats.committed());
    Bequest bequest = scheduler.join(network.call(from, list, query.build(), TIMEOUT));
    if (!bequest.hasPromised()) {
      return Optional.empty();
    }
    FolderCopy.receive(
        folder,
        bequest.getFilesList(),
        (file, offset) -> {
          BequestQuery part = query.setFile(file).setOffset(offset).build();
          return scheduler.join(network.call(from, read, part, TIMEOUT)).getValue();
        });
    LOG.log(INFO, "Has the seat's log from " + from + ".");
    return Optional.of(VoteFloor.of(List.of(bequest.getPromised())));
  }

  /** Closes a log, and offers its folder to the seat's next holder until that votes. */
  public void leave(RatisLog log, Runnable close) {
    RaftConfig config = log.config();
    Optional<RaftStanding> promised =
        config.isSeatedIn(seats.current()) ? Optional.empty() : log.promised();
    close.run();
    try {
      if (promised.isPresent()) {
        var bequest = Bequest.newBuilder().setPromised(promised.get());
        bequest.addAllFiles(FolderCopy.files(config.folder()));
        Offer made = new Offer(config, bequest.build());
        offer.set(made);
        scheduler.start("offer the log", () -> withdrawOnceTaken(made));
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.log(WARNING, "Its log can't go with its seat: " + e);
    }
    held = null;
    left.complete(null);
  }

  private void withdrawOnceTaken(Offer made) {
    while (made.equals(offer.get())
        && !scheduler.join(ask(made.heir().getAddress(), role, network)).getVoting()) {
      scheduler.sleep(PAUSE);
    }
    offer.compareAndSet(made, null);
  }

  private Optional<Offer> offerTo(Caller caller, BequestQuery asked) {
    seats.learn(asked.getSeating());
    RatisLog log = held;
    if (log != null
        && !log.config().isSeatedIn(seats.current())
        && !scheduler.await(left, TIMEOUT)) {
      throw new Unavailable("It is still closing its log.");
    }
    // A log from before its site was emptied is of no use.
    long founding = seats.current().getFounding();
    return Optional.ofNullable(offer.get())
        .filter(made -> made.bequest().getPromised().getFounding() == founding)
        .filter(_ -> asked.getSeating().getFounding() == founding)
        .filter(made -> made.heir().getName().equals(caller.name()));
  }

  private BytesValue read(Caller caller, BequestQuery asked) {
    Offer made =
        offerTo(caller, asked)
            .filter(offered -> offered.bequest().getFilesList().contains(asked.getFile()))
            .orElseThrow(() -> new Unavailable("It doesn't offer that file."));
    try {
      return BytesValue.of(
          FolderCopy.part(made.held().folder().resolve(asked.getFile()), asked.getOffset()));
    } catch (IOException e) {
      throw new Unavailable("Its log can't be read: " + e, e);
    }
  }
}
