package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.KeyOffer;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.solve.bank.Notary;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateNotaryTest {
  private static final Caller SOUTH = new Caller(Role.GATEWAY, "south", "south-1");

  private final Authority south = Authority.create("south");
  private final Authority west = Authority.create("west");
  private final Authority consortium = Authority.create("");
  @TempDir Path dir;

  private static Notary notary(Credentials credentials, Optional<Path> members) {
    return new CertificateNotary(credentials, members, _ -> List.of("north", "south"));
  }

  private static KeyOffer offer(Credentials signer, String bank) {
    var offer = KeyOffer.newBuilder().setBank(bank).setRun(7).setKey(ByteString.copyFromUtf8("k"));
    return notary(signer, Optional.empty()).sign(offer.build());
  }

  private Notary pinned() throws IOException {
    Path file = dir.resolve("members.pem");
    Files.writeString(
        file,
        Pem.of(Stream.of(south, west, consortium).map(each -> each.own().certificate()).toList()));
    return notary(south.credentials(SOUTH), Optional.of(file));
  }

  @Test
  void acceptsAGatewayOfTheRunAlsoAfterItsAuthorityWasRotated() throws IOException {
    assertTrue(pinned().accepts(offer(south.credentials(SOUTH), "south")));
    assertTrue(pinned().accepts(offer(south.successor().credentials(SOUTH), "south")));
  }

  @Test
  void rejectsAChangedOffer() throws IOException {
    KeyOffer offer = offer(south.credentials(SOUTH), "south");
    Notary pinned = pinned();
    assertFalse(pinned.accepts(offer.toBuilder().setKey(ByteString.copyFromUtf8("x")).build()));
    assertFalse(pinned.accepts(offer.toBuilder().setRun(8).build()));
    assertFalse(pinned.accepts(offer.toBuilder().clearSignature().build()));
    assertFalse(pinned.accepts(offer.toBuilder().clearSigner().build()));
    assertFalse(pinned.accepts(offer.toBuilder().setSigner(0, offer.getKey()).build()));
  }

  @Test
  void rejectsAllOtherSigners() throws IOException {
    Credentials outsider = west.credentials(new Caller(Role.GATEWAY, "west", "west-1"));
    for (Credentials signer :
        List.of(
            Authority.create("south").credentials(SOUTH),
            consortium.credentials(SOUTH),
            consortium.credentials(new Caller(Role.COORDINATOR, "", "hub-1")),
            south.credentials(new Caller(Role.CLIENT, "south", "loader")),
            new Credentials(south.issue(SOUTH, Duration.ofHours(1)), List.of(), List.of()),
            outsider)) {
      assertFalse(pinned().accepts(offer(signer, "south")), signer.self()::toString);
    }
    assertFalse(pinned().accepts(offer(outsider, "west")), "A member that is not in the run");
  }
}
