package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Revocation;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.task.ThreadScheduler;
import aloof.testing.ConnectProxy;
import aloof.testing.Eventually;
import aloof.testing.TestKeys;
import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Certificates that change while connections are open. */
class TrustTest {
  private static final StringValue TEXT = StringValue.getDefaultInstance();
  private static final Method<StringValue, StringValue> ECHO =
      new Method<>("echo", TEXT, TEXT, Set.of(Role.values()));
  private static final Method<StringValue, StringValue> STREAM =
      new Method<>("stream", TEXT, TEXT, Set.of(Role.GATEWAY));
  private static final Caller NODE = new Caller(Role.NODE, "north", "node");
  private static final Caller GATEWAY = new Caller(Role.GATEWAY, "north", "gateway");
  private static final Caller ANN = new Caller(Role.CLIENT, "north", "ann");
  private static final Caller HUB = new Caller(Role.COORDINATOR, "", "hub");
  private static final TrustNote SOLE = TrustNote.newBuilder().setSoleAuthority(true).build();

  private final Authority consortium = Authority.create("");
  private final Authority north = Authority.create("north");
  @RegisterExtension final Opened opened = new Opened();
  private final ThreadScheduler scheduler = opened.keep(new ThreadScheduler());

  /** It trusts only the first two authorities, whoever issued it. */
  private Credentials holder(Authority issuer, Caller who, Duration life) {
    return new Credentials(
        issuer.issue(who, life),
        List.of(consortium.own().certificate(), north.own().certificate()),
        List.of());
  }

  private Credentials holder(Authority issuer, Caller who) {
    return holder(issuer, who, Authority.HOLDER_LIFE);
  }

  private int serve(Credentials credentials) {
    TlsEndpoint endpoint =
        opened.keep(new TlsEndpoint(credentials, CopyId.FIRST, "127.0.0.1", 0, new Traffic()));
    endpoint.serve(ECHO, (_, request) -> request);
    endpoint.accept(STREAM, link -> link::send);
    endpoint.start();
    return endpoint.port();
  }

  private void call(Network network, int port) {
    scheduler.join(network.call("127.0.0.1:" + port, ECHO, TEXT, Duration.ofMinutes(1)));
  }

  private boolean reaches(Network network, int port) {
    try {
      call(network, port);
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  /** A link that has carried a message, or has closed. */
  private Link<StringValue> open(TlsNetwork network, String address) {
    var echoed = new CompletableFuture<StringValue>();
    Link<StringValue> link = network.open(address, STREAM, echoed::complete);
    link.send(TEXT);
    scheduler.join(CompletableFuture.anyOf(echoed, link.closed()));
    return link;
  }

  private static SignedNote revoke(Authority signer, Credentials holder) {
    return signer.sign(
        TrustNote.newBuilder()
            .addRevoked(
                Revocation.newBuilder()
                    .setName(holder.self().name())
                    .setSerial(Authority.serialOf(holder.certificate())))
            .build());
  }

  @Test
  void aRevokedKeyIsRefusedOnItsOpenConnectionAndItsNamesakeIsNot() {
    Credentials node = holder(north, NODE);
    int port = serve(node);
    Credentials stolen = holder(north, ANN);
    Network thief = opened.keep(TestKeys.network(stolen));
    call(thief, port);
    node.learn(List.of(revoke(north, stolen)));
    for (Network network : List.of(thief, opened.keep(TestKeys.network(stolen)))) {
      assertEquals(
          "The certificate of ann is revoked.",
          assertThrows(Refusal.class, () -> call(network, port)).getMessage());
    }
    call(opened.keep(TestKeys.network(holder(north, ANN))), port);
  }

  @Test
  void eitherEndCutsALinkToARevokedServer() {
    for (boolean gatewayRevoked : List.of(true, false)) {
      Credentials hub = holder(consortium, HUB);
      Credentials gateway = holder(north, GATEWAY);
      String address = "127.0.0.1:" + serve(hub);
      TlsNetwork network = opened.keep(TestKeys.network(gateway));
      Link<StringValue> link = open(network, address);
      assertFalse(link.closed().isDone());
      if (gatewayRevoked) {
        hub.learn(List.of(revoke(north, gateway)));
      } else {
        gateway.learn(List.of(revoke(consortium, hub)));
      }
      Eventually.holds("the link's end", link.closed()::isDone);
      assertTrue(open(network, address).closed().isDone());
    }
  }

  @Test
  void onlyTheSitesOwnAuthorityCanRevoke() {
    Credentials node = holder(north, NODE);
    Authority loaderAsAuthority = new Authority(north.issue(ANN, Authority.HOLDER_LIFE), List.of());
    SignedNote altered =
        north.sign(TrustNote.getDefaultInstance()).toBuilder()
            .setNote(revoke(north, node).getNote())
            .build();
    List<SignedNote> forged =
        List.of(
            revoke(Authority.create("north"), node),
            revoke(loaderAsAuthority, node),
            altered,
            SignedNote.getDefaultInstance());
    assertTrue(forged.stream().noneMatch(node.trust()::accepts));
    node.learn(forged);
    node.learn(List.of(revoke(consortium, node)));
    assertEquals(Optional.empty(), node.defect());
    node.learn(List.of(revoke(north, node)));
    assertEquals(Optional.of("The certificate of node is revoked."), node.defect());
  }

  @Test
  void aRotatedAuthorityIsAcceptedUnannouncedAndThenRetiresTheOldOnes() {
    Authority second = north.successor();
    Authority third = second.successor();
    Credentials node = holder(third, NODE);
    int port = serve(node);
    List<TlsNetwork> peers =
        List.of(north, second, third).stream()
            .map(issuer -> opened.keep(TestKeys.network(holder(issuer, GATEWAY))))
            .toList();
    peers.forEach(peer -> call(peer, port));

    // Whoever has the first authority's key can't bring it back, nor name another heir.
    node.learn(List.of(third.sign(SOLE), north.sign(SOLE), north.successor().sign(SOLE)));
    assertEquals(
        List.of(false, false, true), peers.stream().map(peer -> reaches(peer, port)).toList());
  }

  @Test
  void anExpiredCertificateIsNamedAndARenewedOneTakesOverWithoutARestart() {
    Credentials node = holder(north, NODE, Duration.ofHours(23));
    int port = serve(node);
    Credentials ann = holder(north, ANN);
    Network network = opened.keep(TestKeys.network(ann));
    String reason = assertThrows(Unavailable.class, () -> call(network, port)).getMessage();
    assertTrue(reason.contains("The certificate of node expired at"), reason);

    for (int renewal = 0; renewal < 2; renewal++) {
      node.replaceWith(holder(north, NODE));
      Eventually.holds(
          "the new certificate",
          () -> reaches(network, port) && ann.seenLately().equals(List.of(node.certificate())));
    }
    Network late = opened.keep(TestKeys.network(holder(north, ANN, Duration.ofHours(23))));
    assertTrue(
        assertThrows(Refusal.class, () -> call(late, port))
            .getMessage()
            .startsWith("The certificate of ann expired at"));
    assertThrows(Refusal.class, () -> node.replaceWith(holder(north, GATEWAY)));
  }

  @Test
  void theLinkGoesThroughAProxyThatWantsALoginAndAServerName() throws IOException {
    int port = serve(holder(consortium, HUB));
    ConnectProxy proxy =
        opened.keep(new ConnectProxy(Map.of("hub.test:7400", port, "hub:7400", port)));
    HostAndPort address = HostAndPort.fromString(proxy.address());
    var right = new HttpProxy.Login(ConnectProxy.USER, ConnectProxy.PASSWORD);
    var login = new HttpProxy(address, () -> Optional.of(right));
    TlsNetwork network =
        opened.keep(
            new TlsNetwork(
                holder(north, GATEWAY),
                CopyId.FIRST,
                CopyId.FIRST,
                Map.of(),
                login,
                new Traffic()));
    assertEquals("", open(network, "hub.test:7400").closeReason());
    assertEquals("", open(network, "hub:7400").closeReason());
    call(network, serve(holder(north, NODE)));
    assertEquals(List.of("hub.test:7400", "hub:7400"), proxy.tunnels);

    var stored = new AtomicReference<>(new HttpProxy.Login(ConnectProxy.USER, "outdated"));
    var stranger =
        opened.keep(
            new TlsNetwork(
                holder(north, GATEWAY),
                CopyId.FIRST,
                CopyId.FIRST,
                Map.of(),
                new HttpProxy(address, () -> Optional.of(stored.get())),
                new Traffic()));
    for (int tries = 0; tries < 50; tries++) {
      String reason = open(stranger, "hub.test:7400").closeReason();
      assertTrue(reason.contains("407"), reason);
    }
    assertTrue(proxy.refusedLogins.get() <= 3, "A directory would lock the account.");
    stored.set(right);
    assertEquals("", open(stranger, "hub.test:7400").closeReason());
  }
}
