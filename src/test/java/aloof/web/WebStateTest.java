package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.proto.AccountsCommand;
import aloof.proto.StoredToken;
import aloof.proto.StoredVerdict;
import aloof.proto.TokenRevocation;
import aloof.proto.VerdictCommand;
import com.google.protobuf.ByteString;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The state machines, under the repeats and restores that a log may subject them to. */
class WebStateTest {
  private static final String FIRST = Tokens.hash("first");
  private static final String OTHER = Tokens.hash("other");
  private static final RecordId ID = RecordId.of(7);

  private static ByteString create(long expiresMillis) {
    var token =
        StoredToken.newBuilder().setHash(OTHER).addRoles("analyst").setExpiresMillis(expiresMillis);
    return AccountsCommand.newBuilder().setCreate(token).build().toByteString();
  }

  private static ByteString revoke(String hash) {
    var revocation = TokenRevocation.newBuilder().setHash(hash).setRevokedMillis(1);
    return AccountsCommand.newBuilder().setRevoke(revocation).build().toByteString();
  }

  private static ByteString mark(long key, String verdict) {
    var stored = StoredVerdict.newBuilder().setId(ID.bytes()).setVerdict(verdict);
    return VerdictCommand.newBuilder().setKey(key).setVerdict(stored).build().toByteString();
  }

  private static boolean valid(Accounts accounts, String hash, long millis) {
    return accounts
        .byHash(hash)
        .filter(each -> each.validAt(Instant.ofEpochMilli(millis)))
        .isPresent();
  }

  @Test
  void neitherARepeatedCommandNorTheConfigRevivesARevokedToken() {
    Accounts accounts = new Accounts(FIRST);
    accounts.apply(1, create(0));
    assertTrue(valid(accounts, FIRST, 5) && valid(accounts, OTHER, 5));
    accounts.apply(2, revoke(OTHER));
    accounts.apply(3, revoke(FIRST));
    Accounts restored = new Accounts(FIRST);
    restored.restore(accounts.save());
    restored.apply(4, create(0));
    assertFalse(valid(restored, FIRST, 5) || valid(restored, OTHER, 5));
  }

  @Test
  void aNewFirstTokenReplacesTheOldOne() {
    Accounts restored = new Accounts(OTHER);
    restored.restore(new Accounts(FIRST).save());
    assertTrue(valid(restored, OTHER, 5));
    assertFalse(valid(restored, FIRST, 5));
  }

  @Test
  void aTokenEndsAtItsExpiry() {
    Accounts accounts = new Accounts("");
    accounts.apply(1, create(1000));
    assertTrue(valid(accounts, OTHER, 999));
    assertFalse(valid(accounts, OTHER, 1000));
    assertEquals(1, accounts.all().size());
  }

  @Test
  void aRepeatedVerdictDoesNotUndoALaterOne() {
    Verdicts verdicts = new Verdicts();
    verdicts.apply(1, mark(11, "benign"));
    verdicts.apply(2, mark(12, "fraud"));
    Verdicts restored = new Verdicts();
    restored.restore(verdicts.save());
    restored.apply(3, mark(11, "benign"));
    assertEquals("fraud", restored.of(ID).orElseThrow().getVerdict());
    restored.apply(4, mark(13, ""));
    assertTrue(restored.of(ID).isEmpty());
  }
}
