package aloof.storage.catalog;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.proto.RoomRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.Failover;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Blocking calls to a bank's machines. A busy machine gets all the time it needs, as long as it
 * answers pings; a silent one is given up within seconds, and tried last for a while.
 */
public final class BankCaller {
  private static final int MANY_NODES = 48;
  private static final Duration PING_AFTER = Duration.ofMillis(500);

  /** A machine that stops in mid-call loses its connection in about this time anyway. */
  private static final Duration PING_AGAIN_AFTER = Duration.ofSeconds(5);

  private static final Duration LEAST_SILENCE = Duration.ofSeconds(4);
  private static final Duration MOST_SILENCE = Duration.ofSeconds(30);
  private static final Duration SUSPECT_FOR = Duration.ofSeconds(15);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(20);

  /** Members that share one core each with a loader can take minutes to start and elect. */
  private static final Duration PATIENCE_WITH_RUNNING_MEMBERS = Duration.ofMinutes(3);

  /** Smaller requests cost their receiver less than waiting for room would. */
  public static final long LARGE_PUT_BYTES = 512 << 10;

  /** A caller may have this much on its way to a machine without asking, which is another call. */
  private static final long UNASKED_BYTES = 3 << 20;

  /**
   * In a large load most take longer than half a second, and a ping would go with each. A quick one
   * waits this long for a late third copy anyway.
   */
  public static final Duration PING_SLOW_PUT_AFTER = Duration.ofMillis(1500);

  /** How long the catalog, or enough machines for a load, may be missing before a call fails. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Supplier<List<String>> members;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<String, Long> failedAt = new ConcurrentHashMap<>();
  private final Map<String, Long> answeredAt = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<?>> pings = new ConcurrentHashMap<>();
  private final Map<String, Long> sendingBytes = new ConcurrentHashMap<>();
  private volatile List<String> slow = List.of();
  private volatile long favorite;
  private long slowPingNanos;

  public BankCaller(Supplier<List<String>> members, Network network, Scheduler scheduler) {
    this.members = members;
    this.favorite = scheduler.randomLong();
    this.network = network;
    this.scheduler = scheduler;
  }

  /**
   * A large bank's founders take the members in turn. Random favorites would give one of them well
   * over its share of the calls.
   */
  public void takeTurnAs(String node, BankConfig config) {
    if (config.nodes().size() >= MANY_NODES && config.nodes().containsKey(node)) {
      favorite = config.nodes().headMap(node).size();
    }
  }

  /** Each caller has its own favorite, so that the members share the work. */
  private List<String> members() {
    List<String> order = new ArrayList<>(members.get());
    Collections.rotate(order, Math.floorMod(favorite, order.size()));
    return order;
  }

  public <Q extends Message, R extends Message> R call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return call(address, method, request, timeout, () -> false);
  }

  /** Those of the pieces that a machine has sound. None if it doesn't answer. */
  public List<PieceFile> fetch(String address, List<PieceRef> pieces) {
    try {
      return call(address, BankCalls.FETCH, PieceLists.refs(pieces), BankCalls.TRANSFER_TIMEOUT)
          .getFilesList();
    } catch (Unavailable _) {
      return List.of();
    }
  }

  /** Stores pieces on a machine, once it has room for them, unless it turns out to be down. */
  public PutReply put(String address, PutRequest.Builder put, BooleanSupplier down) {
    long bytes = PieceLists.roomBytes(put);
    long underWay = sendingBytes.merge(address, bytes, Long::sum);
    try {
      if (bytes >= LARGE_PUT_BYTES && underWay > UNASKED_BYTES) {
        var room = RoomRequest.newBuilder().setBytes(bytes).setRelayed(put.getRelaysCount() > 0);
        put.setLease(
            call(address, BankCalls.ROOM, room.build(), BankCalls.TRANSFER_TIMEOUT, down)
                .getLease());
      }
      return putUnasked(address, put.build(), down);
    } finally {
      sendingBytes.merge(address, -bytes, Long::sum);
    }
  }

  /** For a caller that has little under way. The request waits for room at the machine. */
  public PutReply putUnasked(String address, PutRequest put, BooleanSupplier down) {
    boolean large = PieceLists.unpackedBytes(put.getFilesList()) >= LARGE_PUT_BYTES;
    return await(
        address,
        network.call(address, BankCalls.PUT, put, BankCalls.TRANSFER_TIMEOUT),
        large || put.getQuick() ? PING_SLOW_PUT_AFTER : PING_AFTER,
        down);
  }

  /** The same, but it gives up on a slow machine as soon as {@code down} says so. */
  public <Q extends Message, R extends Message> R call(
      String address, Method<Q, R> method, Q request, Duration timeout, BooleanSupplier down) {
    return await(address, send(address, method, request, timeout), down);
  }

  /** The first half of a call. It never blocks. */
  public <Q extends Message, R extends Message> CompletableFuture<R> send(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return network.call(address, method, request, timeout);
  }

  /** The second half, which watches the machine meanwhile. */
  public <R> R await(String address, CompletableFuture<R> reply, BooleanSupplier down) {
    return await(address, reply, PING_AFTER, down);
  }

  /** The same for a call that usually takes longer. */
  public <R> R await(
      String address, CompletableFuture<R> reply, Duration pingAfter, BooleanSupplier down) {
    try {
      long start = scheduler.nanos();
      while (!scheduler.await(reply, pingAfter)) {
        if (!hasAnsweredLately(address, start)) {
          ping(address, reply, down);
        }
      }
      R result = scheduler.join(reply);
      answeredAt.put(address, scheduler.nanos());
      failedAt.remove(address);
      return result;
    } catch (Unavailable e) {
      suspect(address);
      throw e;
    }
  }

  /** Any answer will do. The busiest machine would otherwise get a ping for each call it owes. */
  private boolean hasAnsweredLately(String address, long since) {
    Long answered = answeredAt.get(address);
    return answered != null
        && answered - since > 0
        && scheduler.nanos() - answered < PING_AGAIN_AFTER.toNanos();
  }

  /** Fails if the machine is silent. All who ask meanwhile share one call. */
  public CompletableFuture<?> ping(String address) {
    CompletableFuture<?> ping = pings.get(address);
    if (ping == null || ping.isDone()) {
      ping = network.call(address, BankCalls.PING, BankCalls.VOID, allowedSilence());
      pings.put(address, ping);
    }
    return ping;
  }

  /** Has the route to a machine opened, and draws no conclusion. It never blocks. */
  public void greet(String address) {
    var _ = network.call(address, BankCalls.PING, BankCalls.VOID, MOST_SILENCE);
  }

  private void ping(String address, CompletableFuture<?> reply, BooleanSupplier down) {
    long start = scheduler.nanos();
    CompletableFuture<?> ping = ping(address);
    var any = CompletableFuture.anyOf(reply, ping);
    while (!scheduler.await(any, PING_AFTER) && !down.getAsBoolean()) {
      // The ping ends by its own timeout.
    }
    if (ping.state() == Future.State.SUCCESS) {
      answeredAt.put(address, scheduler.nanos());
    } else if (!reply.isDone() && !hasAnsweredLately(address, start)) {
      throw new Unavailable("The machine at " + address + " is silent.");
    }
    notePing(scheduler.nanos() - start);
  }

  /** When the whole bank, or this process, is overloaded, silence means less. */
  private synchronized Duration allowedSilence() {
    return Duration.ofNanos(
        Math.clamp(4 * slowPingNanos, LEAST_SILENCE.toNanos(), MOST_SILENCE.toNanos()));
  }

  private synchronized void notePing(long nanos) {
    slowPingNanos = Math.max(nanos, slowPingNanos - slowPingNanos / 16);
  }

  /** Has the machine tried last for a while. */
  public void suspect(String address) {
    failedAt.put(address, scheduler.nanos());
  }

  public boolean suspected(String address) {
    Long failed = failedAt.get(address);
    return failed != null && scheduler.nanos() - failed < SUSPECT_FOR.toNanos();
  }

  /** See {@link Network#isLocal}. */
  public boolean isLocal(String address) {
    return network.isLocal(address);
  }

  public boolean isMember(String address) {
    return members.get().contains(address);
  }

  public boolean suspectsAny() {
    return failedAt.keySet().stream().anyMatch(this::suspected);
  }

  /** The same order, but with the machines that are down or failed lately at the end. */
  public List<BankMachine> bestFirst(List<BankMachine> machines, List<String> down) {
    return doubtfulLast(machines, m -> down.contains(m.getName()) || suspected(m.getAddress()));
  }

  private static <T> List<T> doubtfulLast(List<T> all, Function<T, Boolean> doubtful) {
    // Judged once each, since other threads may change the verdict during the sort.
    return all.stream()
        .map(one -> Map.entry(one, doubtful.apply(one)))
        .sorted(Comparator.comparing(Map.Entry::getValue))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Like {@link #askCatalog}, but goes on for minutes while most of the members are running. */
  public <Q extends Message, R extends Message> R awaitCatalog(Method<Q, R> method, Q request) {
    long start = scheduler.nanos();
    while (true) {
      try {
        return askCatalog(method, request);
      } catch (Unavailable e) {
        if (scheduler.nanos() - start > PATIENCE_WITH_RUNNING_MEMBERS.toNanos()
            || !mostMembersRun()) {
          throw e;
        }
      }
    }
  }

  /**
   * A late revision of the catalog in this life, or 0. A command that names it shows that its
   * sender had not given up before the changes up to it began.
   */
  public long revisionIn(long life) {
    CatalogHead head = awaitCatalog(BankCalls.REVISION, BankCalls.VOID);
    return Catalog.life(head) == life ? head.getRevision() : 0;
  }

  /** Sends the request to every member, and waits a moment for their answers. */
  public <Q extends Message> void tellMembers(Method<Q, ?> method, Q request) {
    var replies =
        members().stream().map(member -> network.call(member, method, request, MEMBER_TIMEOUT));
    scheduler.await(
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)), PING_AFTER);
  }

  private boolean mostMembersRun() {
    var pings =
        members().stream()
            .map(member -> network.call(member, BankCalls.PING, BankCalls.VOID, MEMBER_TIMEOUT))
            .toList();
    pings.forEach(ping -> scheduler.await(ping, MEMBER_TIMEOUT));
    return 2 * pings.stream().filter(ping -> ping.state() == Future.State.SUCCESS).count()
        > pings.size();
  }

  /** Asks the catalog's members in turn until one answers. The request must be safe to repeat. */
  public <Q extends Message, R extends Message> R askCatalog(Method<Q, R> method, Q request) {
    return askMembers(
        Duration.ZERO,
        member -> CompletableFuture.completedFuture(call(member, method, request, MEMBER_TIMEOUT)));
  }

  /**
   * The same for a read that a run may be waiting for. The others are asked too, long before a
   * silent member is given up. That accuses nobody, so a false alarm costs only their answers.
   */
  public CatalogUpdate readCatalog(CatalogQuery query) {
    return askMembers(
        headStart(),
        member ->
            scheduler.fork(
                "read the catalog", () -> call(member, BankCalls.QUERY, query, MEMBER_TIMEOUT)));
  }

  /** How long a small read waits for one machine alone: longer when pings show overload. */
  public Duration headStart() {
    return allowedSilence().dividedBy(8);
  }

  /** Takes the addresses of the machines that call themselves slow. */
  public void noteSlow(List<String> addresses) {
    slow = addresses;
  }

  public boolean isSlow(String address) {
    return slow.contains(address);
  }

  private boolean lags(String address) {
    CompletableFuture<?> ping = pings.get(address);
    return isSlow(address) || (ping != null && !ping.isDone());
  }

  /**
   * Like {@link #bestFirst}, for a read. A holder that is slow or owes a ping is the last holder.
   */
  public List<BankMachine> quickestFirst(Placement placement, int partition, List<String> down) {
    List<BankMachine> order =
        new ArrayList<>(doubtfulLast(placement.holders(partition), m -> lags(m.getAddress())));
    placement.ranked(partition).stream().skip(order.size()).forEach(order::add);
    return bestFirst(order, down);
  }

  /** The clock for {@link #PATIENCE}. */
  public long listenedNanos() {
    return network.listenedNanos(scheduler);
  }

  private <R> R askMembers(Duration headStart, Function<String, CompletableFuture<R>> call) {
    long start = listenedNanos();
    Supplier<List<String>> order =
        () -> doubtfulLast(doubtfulLast(members(), this::lags), this::suspected);
    return new Failover<>(scheduler, order, headStart, RETRY_PAUSE)
        .ask(
            call,
            failure -> {
              if (listenedNanos() - start > PATIENCE.toNanos()) {
                throw new Unavailable(
                    "The bank's catalog can't be reached: " + failure.getMessage(), failure);
              }
            });
  }
}
