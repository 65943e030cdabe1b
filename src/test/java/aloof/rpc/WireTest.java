package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.task.ThreadScheduler;
import aloof.testing.Eventually;
import aloof.testing.Relay;
import aloof.testing.TestKeys;
import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WireTest {
  private static final StringValue TEXT = StringValue.getDefaultInstance();
  private static final Method<StringValue, StringValue> ECHO =
      new Method<>("echo", TEXT, TEXT, Set.of(Role.NODE, Role.GATEWAY, Role.OPERATOR));
  private static final Method<StringValue, StringValue> STREAM =
      new Method<>("stream", TEXT, TEXT, Set.of(Role.GATEWAY));
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Authority consortium = Authority.create("");
  private final Authority north = Authority.create("north");
  private final Authority south = Authority.create("south");
  @RegisterExtension final Opened opened = new Opened();
  private final ThreadScheduler scheduler = opened.keep(new ThreadScheduler());
  private final Traffic served = new Traffic();
  private final CompletableFuture<Link<StringValue>> accepted = new CompletableFuture<>();

  /** Everyone trusts every authority here, so each refusal below comes from the rules alone. */
  private Credentials holder(Authority issuer, Role role, String bank) {
    return issuer.credentials(new Caller(role, bank, "some-" + role), consortium, north, south);
  }

  private TlsNetwork network(Authority issuer, Role role, String bank) {
    return opened.keep(TestKeys.network(holder(issuer, role, bank)));
  }

  private TlsEndpoint endpoint(Credentials credentials, int port) {
    TlsEndpoint endpoint =
        opened.keep(new TlsEndpoint(credentials, CopyId.FIRST, "127.0.0.1", port, served));
    endpoint.serve(ECHO, (caller, request) -> StringValue.of(answer(caller, request.getValue())));
    endpoint.accept(
        STREAM,
        link -> {
          accepted.complete(link);
          return link::send;
        });
    endpoint.start();
    return endpoint;
  }

  private String answer(Caller caller, String request) {
    return switch (request) {
      case "who" -> caller.role() + " of " + caller.bank();
      case "refuse" -> throw new Refusal("Größe is wrong.");
      case "busy" -> throw new Unavailable("Not the leader.");
      case "bug" -> throw new IllegalStateException("secret 12.5");
      case "error" -> throw new AssertionError("secret 12.5");
      case "slow" -> {
        scheduler.sleep(Duration.ofSeconds(7));
        yield "done";
      }
      default -> request;
    };
  }

  private String node() {
    return "127.0.0.1:" + endpoint(holder(north, Role.NODE, "north"), 0).port();
  }

  private int coordinatorPort() {
    return endpoint(holder(consortium, Role.COORDINATOR, ""), 0).port();
  }

  private String call(Network network, String address, String text) {
    return scheduler.join(network.call(address, ECHO, StringValue.of(text), PATIENCE)).getValue();
  }

  @Test
  void carriesRepliesAndFailuresButNotABugsText() {
    String node = node();
    Network peer = network(north, Role.GATEWAY, "north");
    assertEquals("GATEWAY of north", call(peer, node, "who"));
    String large = "x".repeat(Network.MAX_MESSAGE_BYTES - 16);
    assertEquals(large.length(), call(peer, node, large).length());
    assertEquals(
        "Größe is wrong.",
        assertThrows(Refusal.class, () -> call(peer, node, "refuse")).getMessage());
    assertEquals(
        "Not the leader.",
        assertThrows(Unavailable.class, () -> call(peer, node, "busy")).getMessage());
    String bug = assertThrows(Unavailable.class, () -> call(peer, node, "bug")).getMessage();
    assertTrue(bug.contains("IllegalStateException") && !bug.contains("12.5"), bug);
    String error = assertThrows(Unavailable.class, () -> call(peer, node, "error")).getMessage();
    assertTrue(error.contains("AssertionError") && !error.contains("12.5"), error);
  }

  @Test
  void aCallOrALinkThatIsMeantForAnotherCopyIsRefused() {
    CopyId other = CopyId.random();
    TlsNetwork stray =
        opened.keep(
            new TlsNetwork(
                holder(north, Role.GATEWAY, "north"), other, other, Map.of(), null, new Traffic()));
    String said = assertThrows(Unavailable.class, () -> call(stray, node(), "who")).getMessage();
    assertTrue(said.contains("aloof copy --bank north --use first"), said);

    Link<StringValue> link = stray.open("127.0.0.1:" + coordinatorPort(), STREAM, _ -> {});
    scheduler.join(link.closed());
    assertTrue(link.closeReason().contains("aloof copy --ledger --use first"), link.closeReason());
    assertFalse(accepted.isDone());
  }

  @Test
  void aNodeAnswersOnlyTheRightRolesOfItsOwnBank() {
    String node = node();
    assertThrows(Refusal.class, () -> call(network(north, Role.CLIENT, "north"), node, "who"));
    // These two believe the node, so it is the node that refuses them.
    for (Authority forger : List.of(south, consortium)) {
      assertThrows(Unavailable.class, () -> call(network(forger, Role.NODE, "north"), node, "who"));
    }
    assertThrows(
        Unavailable.class,
        () -> rawCall(holder(south, Role.NODE, "south"), node, Protocol.VERSION));
    assertThrows(
        Unavailable.class,
        () -> rawCall(holder(consortium, Role.OPERATOR, ""), node, Protocol.VERSION));
    assertEquals(
        "NODE of north", rawCall(holder(north, Role.NODE, "north"), node, Protocol.VERSION));
  }

  @Test
  void aBankCannotNameACoordinatorNorCallOneOutsideAStream() {
    assertThrows(Refusal.class, () -> holder(south, Role.COORDINATOR, "south"));
    String coordinator = "127.0.0.1:" + coordinatorPort();
    assertThrows(
        Unavailable.class, () -> call(network(south, Role.OPERATOR, ""), coordinator, "who"));
    var refused =
        assertThrows(
            Refusal.class,
            () -> rawCall(holder(south, Role.GATEWAY, "south"), coordinator, Protocol.VERSION));
    assertTrue(refused.getMessage().contains("may not call"), refused.getMessage());
    assertEquals("OPERATOR of ", call(network(consortium, Role.OPERATOR, ""), coordinator, "who"));
  }

  @Test
  void aCallNeverLeavesTheCallersBank() {
    String coordinator = "127.0.0.1:" + coordinatorPort();
    Network gateway = network(north, Role.GATEWAY, "north");
    String failure =
        assertThrows(Unavailable.class, () -> call(gateway, coordinator, "who")).getMessage();
    assertTrue(failure.contains("not admitted"), failure);
  }

  @Test
  void anotherWireVersionIsRefusedByName() {
    var refused =
        assertThrows(
            Unavailable.class, () -> rawCall(holder(north, Role.NODE, "north"), node(), "99"));
    assertTrue(
        refused.getMessage().contains("version " + Protocol.VERSION + " and some-NODE speaks 99"));
  }

  /** A client that believes any member and claims the given version. */
  private String rawCall(Credentials credentials, String address, String version) {
    Dial dial =
        new Dial(
            address,
            HostAndPort.fromString(address),
            null,
            new TlsContext(credentials, true, _ -> true),
            new Traffic(),
            new Hello(version, "", Hello.CALLS),
            _ -> {});
    Route route = new Route(Loops.SOCKETS.next(), dial::start, _ -> {});
    var call = new Calling.Call<>(address, ECHO, StringValue.of("who"), PATIENCE);
    route.loop.execute(() -> route.send(call));
    try {
      return scheduler.join(call.reply).getValue();
    } finally {
      route.loop.execute(() -> route.close(Failure.unavailable("")));
    }
  }

  @Test
  void reachesAPeerAgainAfterItRestarts() {
    Credentials credentials = holder(north, Role.NODE, "north");
    TlsEndpoint first = endpoint(credentials, 0);
    int port = first.port();
    String node = "127.0.0.1:" + port;
    Network peer = network(north, Role.NODE, "north");
    assertEquals("a", call(peer, node, "a"));
    first.close();
    assertThrows(Unavailable.class, () -> call(peer, node, "a"));
    endpoint(credentials, port);
    Eventually.holds(
        "a call succeeds",
        () -> peer.call(node, ECHO, TEXT, PATIENCE).handle((_, error) -> error == null).join());
  }

  @Test
  void aSlowCallIsNoSilenceAndOutlivesTheHandlerThatMadeIt() {
    Network peer = network(north, Role.NODE, "north");
    TlsEndpoint endpoint = endpoint(holder(north, Role.NODE, "north"), 0);
    String node = "127.0.0.1:" + endpoint.port();
    var begin = new Method<>("begin", TEXT, TEXT, Set.of(Role.NODE));
    var inner = new CompletableFuture<CompletableFuture<StringValue>>();
    endpoint.serve(
        begin,
        (_, request) -> {
          inner.complete(peer.call(node, ECHO, request, PATIENCE));
          return TEXT;
        });
    scheduler.join(peer.call(node, begin, StringValue.of("slow"), PATIENCE));
    assertEquals("done", scheduler.join(scheduler.join(inner)).getValue());
  }

  @Test
  void aLongMessageOnASlowLineIsNoSilence() throws Exception {
    Relay relay = opened.keep(new Relay(coordinatorPort()));
    relay.toTarget.bytesPerSecond = 60_000;
    String text = "x".repeat(450_000);
    assertTrue(text.equals(call(network(consortium, Role.OPERATOR, ""), relay.address(), text)));
  }

  @Test
  void aLinkKeepsOrderAndCountsWhatARelayCounts() throws Exception {
    Relay relay = opened.keep(new Relay(coordinatorPort()));
    Traffic dialed = new Traffic();
    Credentials gateway = holder(north, Role.GATEWAY, "north");
    var network =
        opened.keep(
            new TlsNetwork(
                gateway,
                CopyId.FIRST,
                CopyId.FIRST,
                Map.of("hub:1", relay.address()),
                null,
                dialed));
    List<StringValue> echoed = new CopyOnWriteArrayList<>();
    Link<StringValue> link = network.open("hub:1", STREAM, echoed::add);
    var sent = IntStream.range(0, 500).mapToObj(i -> StringValue.of("m" + i)).toList();
    sent.forEach(link::send);
    Eventually.holds("all messages return", () -> echoed.equals(sent));
    Link<StringValue> far = scheduler.join(accepted);
    assertEquals(gateway.self(), far.peer());
    Eventually.holds(
        "all counts agree",
        () -> {
          long up = relay.toTarget.bytes.get();
          long down = relay.fromTarget.bytes.get();
          return link.bytesSent() == up
              && link.bytesReceived() == down
              && far.bytesReceived() == up
              && far.bytesSent() == down
              && dialed.total().equals(new Traffic.Bytes(up, down))
              && served.byPeer().equals(Map.of(gateway.self(), new Traffic.Bytes(down, up)));
        });
    assertFalse(link.closed().isDone());
    link.close();
    assertTrue(scheduler.await(far.closed(), PATIENCE));
  }

  @Test
  void aSuspendedEndpointEndsWhatWaitsAndTellsCallersWhy() {
    TlsEndpoint endpoint = endpoint(holder(north, Role.NODE, "north"), 0);
    var arrived = new CompletableFuture<Void>();
    var hung = new Method<>("hung", TEXT, TEXT, ECHO.callers());
    endpoint.serve(
        hung,
        (_, _) -> {
          arrived.complete(null);
          return scheduler.join(new CompletableFuture<>());
        });
    String node = "127.0.0.1:" + endpoint.port();
    Network peer = network(north, Role.GATEWAY, "north");
    var waiting = peer.call(node, hung, TEXT, Duration.ofHours(1));
    scheduler.join(arrived);

    endpoint.suspend("The disk hangs.");
    assertTrue(scheduler.await(waiting, PATIENCE));
    assertEquals(
        "The disk hangs.",
        assertThrows(Unavailable.class, () -> call(peer, node, "a")).getMessage());
    endpoint.resume();
    assertEquals("a", call(peer, node, "a"));
  }

  @Test
  void aSuspendedNetworkKeepsNoLinkAndMakesNoCall() {
    String node = node();
    String coordinator = "127.0.0.1:" + coordinatorPort();
    TlsNetwork gateway = network(north, Role.GATEWAY, "north");
    gateway.open(coordinator, STREAM, _ -> {}).send(TEXT);
    Link<StringValue> far = scheduler.join(accepted);

    gateway.suspend("The disk hangs.");
    assertTrue(scheduler.await(far.closed(), PATIENCE));
    assertEquals("The disk hangs.", gateway.open(coordinator, STREAM, _ -> {}).closeReason());
    assertThrows(Unavailable.class, () -> call(gateway, node, "a"));
    gateway.resume();
    assertEquals("a", call(gateway, node, "a"));
  }

  @Test
  void bothEndsNoticeAOneWayPartition() throws Exception {
    Relay relay = opened.keep(new Relay(coordinatorPort()));
    Link<StringValue> link =
        network(north, Role.GATEWAY, "north").open(relay.address(), STREAM, _ -> {});
    link.send(TEXT);
    Link<StringValue> far = scheduler.join(accepted);
    relay.toTarget.lost = true;
    assertTrue(scheduler.await(link.closed(), PATIENCE));
    assertTrue(scheduler.await(far.closed(), PATIENCE));
  }

  @Test
  void aCallToAPeerThatNeverGreetsFailsBeforeItsDeadline() throws Exception {
    Relay relay = opened.keep(new Relay(coordinatorPort()));
    relay.fromTarget.lost = true;
    Network operator = network(consortium, Role.OPERATOR, "");
    String failure =
        assertThrows(Unavailable.class, () -> call(operator, relay.address(), "a")).getMessage();
    assertTrue(failure.contains("silent"), failure);
  }

  @Test
  void aClosedPortIsKnownAsSuchUntilItOpensAgain() {
    Credentials node = holder(north, Role.NODE, "north");
    TlsEndpoint first = endpoint(node, 0);
    int port = first.port();
    String address = "127.0.0.1:" + port;
    Network peer = network(north, Role.GATEWAY, "north");
    assertThrows(Unavailable.class, () -> call(peer, address, "busy"));
    assertFalse(peer.refuses(address));

    first.close();
    Eventually.holds(
        "a refusal",
        () -> {
          var _ = peer.call(address, ECHO, StringValue.of(""), PATIENCE);
          return peer.refuses(address);
        });
    endpoint(node, port);
    Eventually.holds("its end", () -> !peer.refuses(address));
  }
}
