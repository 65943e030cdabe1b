package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Busy;
import aloof.model.Unavailable;
import aloof.task.ThreadScheduler;
import aloof.testing.Eventually;
import aloof.testing.TestKeys;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a process does with more calls and messages than it can take. */
class OverloadTest {
  private static final BytesValue EMPTY = BytesValue.getDefaultInstance();
  private static final BytesValue FOUR_MIB = BytesValue.of(ByteString.copyFrom(new byte[4 << 20]));
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Authority consortium = Authority.create("");
  private final Authority bank = Authority.create("north");
  @RegisterExtension final Opened opened = new Opened();
  private final ThreadScheduler scheduler = opened.keep(new ThreadScheduler());
  private final Traffic served = new Traffic();
  private final Credentials hub =
      consortium.credentials(new Caller(Role.COORDINATOR, "", "hub"), bank);
  private final TlsEndpoint endpoint =
      opened.keep(new TlsEndpoint(hub, CopyId.FIRST, "127.0.0.1", 0, served));
  private final Network network = opened.keep(TestKeys.network(hub));
  private final Method<BytesValue, BytesValue> ping = method("ping");
  private final CompletableFuture<BytesValue> release = new CompletableFuture<>();
  private final AtomicInteger begun = new AtomicInteger();

  private static Method<BytesValue, BytesValue> method(String name) {
    return new Method<>(name, EMPTY, EMPTY, Set.of(Role.COORDINATOR, Role.GATEWAY));
  }

  @BeforeEach
  void listen() {
    opened.keep(() -> release.complete(EMPTY));
    endpoint.serve(ping, (_, request) -> request);
    endpoint.start();
  }

  private String address() {
    return "127.0.0.1:" + endpoint.port();
  }

  private Method<BytesValue, BytesValue> held(Method<BytesValue, BytesValue> method) {
    endpoint.serve(
        method,
        (_, _) -> {
          begun.incrementAndGet();
          return scheduler.join(release);
        });
    return method;
  }

  private CompletableFuture<BytesValue> call(
      Method<BytesValue, BytesValue> method, BytesValue request) {
    return network.call(address(), method, request, PATIENCE);
  }

  private List<CompletableFuture<BytesValue>> calls(
      int count, Method<BytesValue, BytesValue> method, BytesValue request) {
    return Stream.generate(() -> call(method, request)).limit(count).toList();
  }

  /** Its answer shows that the endpoint has seen all earlier calls, and isn't held up by them. */
  private void ping() {
    scheduler.join(call(ping, EMPTY));
  }

  @Test
  void callsWaitWithoutThreadsAndAreShedWhenTooManyWait() {
    var read = held(method("read").atOnce(4));
    var taken = calls(4 + Lane.MOST_WAITING, read, EMPTY);
    assertThrows(Busy.class, () -> scheduler.join(call(read, EMPTY)));
    ping();
    Eventually.holds("the first handlers", () -> begun.get() >= 4);
    assertEquals(4, begun.get());

    release.complete(EMPTY);
    taken.forEach(scheduler::join);
    scheduler.join(call(read, EMPTY));
  }

  @Test
  void aCallWhoseCallerHasGivenUpIsNeverBegun() {
    var read = held(method("read").atOnce(1));
    var first = call(read, EMPTY);
    for (BytesValue request : List.of(EMPTY, FOUR_MIB)) {
      var late = network.call(address(), read, request, Duration.ofMillis(50));
      assertThrows(Unavailable.class, () -> scheduler.join(late));
    }
    ping();
    release.complete(EMPTY);
    scheduler.join(first);
    scheduler.join(call(read, EMPTY));
    assertEquals(2, begun.get());
  }

  @Test
  void largeRequestsWaitAtTheirCallers() {
    int fitting = (int) (Lane.MOST_BYTES / FOUR_MIB.getSerializedSize()) + 1;
    var puts = calls(3 * fitting, held(method("put").atOnce(1000)), FOUR_MIB);
    Eventually.holds("a full lane", () -> begun.get() >= fitting);
    ping();
    assertEquals(fitting, begun.get());
    assertTrue(served.total().received() < Lane.MOST_BYTES + (8 << 20));

    release.complete(EMPTY);
    puts.forEach(scheduler::join);
  }

  @Test
  void timeoutsAndCutsAtAnyMomentMixUpNoReplyAndLeaveTheLaneAllItsRoom() {
    int atOnce = 3;
    var echo = method("echo").atOnce(atOnce);
    endpoint.serve(
        echo,
        (_, request) -> {
          if (request.equals(EMPTY)) {
            begun.incrementAndGet();
            scheduler.join(release);
          }
          return request;
        });
    Random random = new Random(1);
    for (int burst = 0; burst < 150; burst++) {
      List<CompletableFuture<Boolean>> checks = new ArrayList<>();
      for (int call = 0; call < 20; call++) {
        int size = 1 + random.nextInt(1 << random.nextInt(23));
        BytesValue request = BytesValue.of(FOUR_MIB.getValue().substring(0, size));
        checks.add(
            network
                .call(address(), echo, request, Duration.ofNanos(random.nextInt(30_000_000)))
                .handle((reply, e) -> e instanceof Unavailable || request.equals(reply)));
      }
      if (burst % 10 == 0) {
        scheduler.sleep(Duration.ofNanos(random.nextInt(5_000_000)));
        endpoint.suspend("A cut.");
        endpoint.resume();
      }
      checks.forEach(check -> assertTrue(scheduler.join(check)));
      Eventually.holds("a connection", () -> call(ping, EMPTY).handle((_, e) -> e == null).join());
    }
    var held = calls(2 * atOnce, echo, EMPTY);
    Eventually.holds("a full lane", () -> begun.get() >= atOnce);
    ping();
    assertEquals(atOnce, begun.get());
    release.complete(EMPTY);
    held.forEach(scheduler::join);
  }

  /** A handler that calls its own method once more, when all have begun that can. */
  private void nest(Method<BytesValue, BytesValue> method) {
    endpoint.serve(
        method,
        (_, request) -> {
          if (request.equals(EMPTY)) {
            return EMPTY;
          }
          begun.incrementAndGet();
          scheduler.join(release);
          return scheduler.join(call(method, EMPTY));
        });
  }

  @Test
  void nestedCallsInLanesOfTheirOwnAllSucceed() {
    var relay = method("relay").inLanes(request -> request.getValue().size()).atOnce(2);
    nest(relay);
    var outer = calls(50, relay, BytesValue.of(ByteString.copyFromUtf8("x")));
    Eventually.holds("a full lane", () -> begun.get() == 2);
    release.complete(EMPTY);
    outer.forEach(scheduler::join);
  }

  @Test
  void nestedCallsThatFillOneLaneAreShedAndTheLaneRecovers() {
    var relay = method("relay");
    nest(relay);
    int room = relay.handling().atOnce();
    var outer = calls(room, relay, BytesValue.of(ByteString.copyFromUtf8("x")));
    Eventually.holds("a full lane", () -> begun.get() == room);
    release.complete(EMPTY);
    outer.forEach(call -> scheduler.await(call, PATIENCE));
    assertInstanceOf(Busy.class, outer.getFirst().exceptionNow());
    scheduler.join(call(relay, EMPTY));
  }

  @Test
  void raftIsAnsweredWhileEveryOtherSocketIsHeldUp() {
    var beat = method("beat").forRaft();
    endpoint.serve(beat, (_, request) -> request);
    scheduler.join(call(beat, EMPTY));
    CountDownLatch free = new CountDownLatch(1);
    try {
      Loops.SOCKETS.forEach(
          loop -> loop.execute(() -> Uninterruptibles.awaitUninterruptibly(free)));
      var other = call(ping, EMPTY);
      assertEquals(FOUR_MIB, scheduler.join(call(beat, FOUR_MIB)));
      assertFalse(other.isDone());
    } finally {
      free.countDown();
    }
  }

  /** As when hundreds of peers are ahead in the queue. */
  @Test
  void aCertificateThatWaitsToBeCheckedIsNoSilenceAndHoldsUpNoOtherCall() {
    ping();
    CountDownLatch free = new CountDownLatch(1);
    CompletableFuture<BytesValue> first;
    try {
      Loops.HANDSHAKES.execute(() -> Uninterruptibles.awaitUninterruptibly(free));
      Credentials other = consortium.credentials(new Caller(Role.COORDINATOR, "", "other"));
      first = opened.keep(TestKeys.network(other)).call(address(), ping, EMPTY, PATIENCE);
      assertFalse(scheduler.await(first, Duration.ofSeconds(6)));
      ping();
    } finally {
      free.countDown();
    }
    scheduler.join(first);
  }

  private Link<BytesValue> link(Consumer<BytesValue> receiver) {
    var stream = method("stream");
    endpoint.accept(stream, _ -> receiver);
    Credentials gateway =
        bank.credentials(new Caller(Role.GATEWAY, "north", "gateway"), consortium);
    return opened.keep(TestKeys.network(gateway)).open(address(), stream, _ -> {});
  }

  @Test
  void aSlowReceiverLeavesMessagesAtTheSenderAndGetsAllInOrderBeforeTheEnd() {
    List<Integer> received = new CopyOnWriteArrayList<>();
    Link<BytesValue> link =
        link(
            message -> {
              scheduler.join(release);
              received.add(message.getValue().size());
            });
    List<Integer> sent = new ArrayList<>();
    for (int message = 0; message < 100; message++) {
      sent.add(message % 2 == 0 ? (4 << 20) - message : message - 1);
      link.send(BytesValue.of(FOUR_MIB.getValue().substring(0, sent.getLast())));
    }
    assertFalse(scheduler.await(link.closed(), Duration.ofSeconds(6)), link::closeReason);
    assertTrue(served.total().received() < 3 * StreamLink.MOST_UNREAD_BYTES);

    link.close();
    release.complete(EMPTY);
    Eventually.holds("all messages", () -> received.equals(sent));
  }

  @Test
  void aLinkWhosePeerFallsTooFarBehindEnds() {
    Link<BytesValue> link = link(_ -> scheduler.join(release));
    for (long bytes = 0; bytes < 2 * StreamLink.MOST_UNSENT_BYTES; bytes += 4 << 20) {
      link.send(FOUR_MIB);
    }
    assertTrue(scheduler.await(link.closed(), PATIENCE));
    assertEquals("The peer is over 512 MiB behind.", link.closeReason());
  }
}
