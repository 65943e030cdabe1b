package aloof.web.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.proto.AccountsCommand;
import aloof.proto.HttpsConfig;
import aloof.proto.StoredSession;
import aloof.proto.StoredToken;
import aloof.proto.StoredVerdict;
import aloof.proto.TokenRevocation;
import aloof.proto.VerdictChange;
import aloof.proto.VerdictCommand;
import aloof.proto.VerdictsState;
import aloof.raft.LogRetention;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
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
    Accounts accounts = accounts(FIRST);
    accounts.apply(1, create(0));
    assertTrue(valid(accounts, FIRST, 5) && valid(accounts, OTHER, 5));
    accounts.apply(2, revoke(OTHER));
    accounts.apply(3, revoke(FIRST));
    Accounts restored = accounts(FIRST);
    restored.restore(accounts.save());
    restored.apply(4, create(0));
    assertFalse(valid(restored, FIRST, 5) || valid(restored, OTHER, 5));
  }

  private static Accounts accounts(String firstHash) {
    return new Accounts(HttpsConfig.newBuilder().setFirstTokenSha256(firstHash).build());
  }

  @Test
  void aFirstTokenWithADateIsAnOperatorsUntilThen() {
    var config = HttpsConfig.newBuilder().setFirstTokenSha256(FIRST);
    Account first =
        new Accounts(config.setFirstTokenExpires("2027-02-01").build()).byHash(FIRST).orElseThrow();
    assertEquals(List.of(StaffRole.OPERATOR), first.roles());
    assertEquals(Instant.parse("2027-02-01T00:00:00Z"), first.expiresAt());
  }

  @Test
  void aNewFirstTokenReplacesTheOldOne() {
    Accounts restored = accounts(OTHER);
    restored.restore(accounts(FIRST).save());
    assertTrue(valid(restored, OTHER, 5));
    assertFalse(valid(restored, FIRST, 5));
  }

  private static StoredSession.Builder session(String hash, long from, long until) {
    return StoredSession.newBuilder()
        .setToken(
            StoredToken.newBuilder().setHash(hash).setCreatedMillis(from).setExpiresMillis(until));
  }

  @Test
  void anEndedSessionStaysEndedAndExpiredOnesAreDropped() {
    Sessions sessions = new Sessions();
    sessions.apply(
        1,
        session(FIRST, 1, 100)
            .setEnd(TokenRevocation.newBuilder().setRevokedMillis(2))
            .build()
            .toByteString());
    Sessions restored = new Sessions();
    restored.restore(sessions.save());
    restored.apply(2, session(FIRST, 1, 100).build().toByteString());
    assertFalse(restored.byHash(FIRST).orElseThrow().validAt(Instant.ofEpochMilli(5)));
    restored.apply(3, session(OTHER, 100, 200).build().toByteString());
    assertEquals(List.of(Account.idOf(OTHER)), restored.all().stream().map(Account::id).toList());
  }

  @Test
  void aSignInAtAFastClockEndsNoOtherSession() {
    Sessions sessions = new Sessions();
    sessions.apply(1, session(FIRST, 1, 100).setKeepsOthers(true).build().toByteString());
    sessions.apply(2, session(OTHER, 9000, 9100).setKeepsOthers(true).build().toByteString());
    assertTrue(sessions.byHash(FIRST).orElseThrow().validAt(Instant.ofEpochMilli(5)));
  }

  private static boolean takesEffect(Accounts accounts, ByteString command, int revocationsSeen) {
    var guard = AccountsCommand.newBuilder().setRevocationsSeen(revocationsSeen).build();
    return accounts.apply(1, command.concat(guard.toByteString())).isEmpty();
  }

  @Test
  void aCommandThatARevocationOvertookDoesNothing() {
    Accounts accounts = accounts(FIRST);
    assertTrue(takesEffect(accounts, revoke(FIRST), 0));
    assertTrue(takesEffect(accounts, revoke(FIRST), 0), "a repeat");
    assertFalse(takesEffect(accounts, create(0), 0));
    assertFalse(valid(accounts, OTHER, 5));
    assertTrue(takesEffect(accounts, create(0), 1));
    assertFalse(takesEffect(accounts, revoke(OTHER), 0));
    assertTrue(valid(accounts, OTHER, 5));
  }

  @Test
  void aTokenEndsAtItsExpiry() {
    Accounts accounts = accounts("");
    accounts.apply(1, create(1000));
    assertTrue(valid(accounts, OTHER, 999));
    assertFalse(valid(accounts, OTHER, 1000));
    assertEquals(1, accounts.all().size());
  }

  private static VerdictChange.Builder change(String author, String verdict, String note) {
    return VerdictChange.newBuilder()
        .setVerdict(
            StoredVerdict.newBuilder()
                .setId(ID.bytes())
                .setAuthor(author)
                .setVerdict(verdict)
                .setNote(note));
  }

  private long key = 100;

  private boolean accepts(Verdicts verdicts, VerdictChange.Builder change) {
    return verdicts
        .apply(
            1, VerdictCommand.newBuilder().setKey(key++).setChange(change).build().toByteString())
        .isEmpty();
  }

  private static List<String> history(Verdicts verdicts) {
    return verdicts.history(ID).stream()
        .map(
            v ->
                Verdicts.revision(v)
                    + " "
                    + v.getAuthor()
                    + " "
                    + v.getVerdict()
                    + " "
                    + v.getNote())
        .map(String::strip)
        .toList();
  }

  @Test
  void aVerdictIsReplacedOnlyByItsAuthorOrByOneWhoSawIt() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, change("Ana", "fraud", "stolen").setReplaces(0)));
    assertTrue(accepts(verdicts, change("Ana", "fraud", "stolen").setReplaces(0)), "a retry");
    assertFalse(accepts(verdicts, change("Bo", "benign", "").setReplaces(0)));
    assertFalse(accepts(verdicts, change("Bo", "benign", "")));
    assertFalse(accepts(verdicts, change("Bo", "", "").setEraseNotes(true)));
    assertTrue(accepts(verdicts, change("Ana", "fraud", "case 7")));
    assertFalse(accepts(verdicts, change("Bo", "benign", "").setReplaces(1)));
    assertTrue(accepts(verdicts, change("Bo", "", "").setReplaces(2)));
    assertTrue(accepts(verdicts, change("Bo", "benign", "travel")));
    assertFalse(accepts(verdicts, change("Ana", "fraud", "").setReplaces(2)));

    Verdicts restored = new Verdicts();
    restored.restore(verdicts.save());
    assertEquals(
        List.of("4 Bo benign travel", "3 Bo", "2 Ana fraud case 7", "1 Ana fraud stolen"),
        history(restored));
    assertTrue(accepts(restored, change("Bo", "", "").setEraseNotes(true)));
    assertEquals(
        List.of("5 Bo", "4 Bo benign", "3 Bo", "2 Ana fraud", "1 Ana fraud"), history(restored));
    assertFalse(restored.save().toStringUtf8().contains("stolen"));
  }

  private static VerdictChange.Builder based(
      String author, String verdict, String note, long seen) {
    return change(author, verdict, note).setSeen(seen);
  }

  @Test
  void aChangeNamesTheRecordsRevisionOrIsARepeat() {
    Verdicts verdicts = new Verdicts();
    assertFalse(accepts(verdicts, based("Ana", "fraud", "", 1)), "a revision that was lost");
    assertTrue(accepts(verdicts, based("Ana", "", "", 0)));
    assertFalse(accepts(verdicts, based("Ana", "fraud", "", 0)), "after a removal of none");
    assertTrue(accepts(verdicts, based("Ana", "fraud", "", 1)));
    assertTrue(accepts(verdicts, based("Ana", "fraud", "", 1)), "a repeat");
    assertFalse(accepts(verdicts, based("Bo", "fraud", "", 1)));
    assertTrue(accepts(verdicts, based("Ana", "fraud", "", 2)));
    assertFalse(accepts(verdicts, based("Ana", "benign", "", 2)), "after it was given again");
    assertTrue(accepts(verdicts, based("Bo", "benign", "", 3)));
    assertEquals(List.of("4 Bo benign", "3 Ana fraud", "2 Ana fraud", "1 Ana"), history(verdicts));
  }

  @Test
  void aRevisionThatWasLostNamesNoLaterVerdict() {
    Verdicts verdicts = new Verdicts();
    ByteString copy = verdicts.save();
    assertTrue(accepts(verdicts, skipping(70, based("Ana", "bad-data", "", 0))));
    long lost = verdicts.revision(ID);
    verdicts.restore(copy);
    assertTrue(accepts(verdicts, skipping(30, based("Bo", "fraud", "", 0))));
    verdicts.restore(verdicts.save());
    assertFalse(accepts(verdicts, based("Ana", "benign", "", lost)));
    assertTrue(accepts(verdicts, based("Ana", "benign", "", 31)));
  }

  @Test
  void aChangesOutcomeIsItsOwnWhateverCameAfter() {
    Verdicts verdicts = new Verdicts();
    var first = skipping(70, based("Ana", "fraud", "", 0));
    var repeat = skipping(50, based("Ana", "fraud", "", 0));
    assertTrue(accepts(verdicts, first) && accepts(verdicts, repeat));
    assertTrue(accepts(verdicts, skipping(30, based("Bo", "benign", "", 71))));
    assertEquals(71, Verdicts.revision(verdicts.outcome(first.build())));
    assertEquals(71, Verdicts.revision(verdicts.outcome(repeat.build())));
  }

  @Test
  void aRepeatedRemovalGetsItsOwnRevisionAndNotALaterRemovals() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, skipping(9, based("Ana", "fraud", "", 0))));
    assertTrue(accepts(verdicts, skipping(19, based("Ana", "", "", 10))));
    assertTrue(accepts(verdicts, skipping(29, based("Bo", "benign", "", 30))));
    assertTrue(accepts(verdicts, skipping(39, based("Bo", "", "", 60))));
    var repeat = skipping(49, based("Ana", "", "", 10));
    assertTrue(accepts(verdicts, repeat));
    assertEquals(30, Verdicts.revision(verdicts.outcome(repeat.build())));
  }

  private static VerdictChange.Builder skipping(long gap, VerdictChange.Builder change) {
    change.getVerdictBuilder().setGap(gap);
    return change;
  }

  @Test
  void anErasureTakesOnlyNotesThatWereSeenAndNoneComesBack() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, based("Ana", "fraud", "a name", 0)));
    assertTrue(accepts(verdicts, based("Ana", "", "", 1)));
    assertFalse(accepts(verdicts, based("Bo", "", "", 0).setEraseNotes(true)));
    assertEquals(0, verdicts.fillersDue());
    assertTrue(accepts(verdicts, based("Bo", "", "", 2).setEraseNotes(true)));
    assertTrue(accepts(verdicts, based("Bo", "", "", 2).setEraseNotes(true)), "a repeat");
    assertEquals(Verdicts.FILLERS, verdicts.fillersDue());
    Verdicts restored = new Verdicts();
    restored.restore(verdicts.save());
    for (int seen = 0; seen < 3; seen++) {
      assertFalse(accepts(restored, based("Ana", "fraud", "a name", seen)));
    }
    assertEquals(List.of("3 Bo", "2 Ana", "1 Ana fraud"), history(restored));
    assertFalse(restored.save().toStringUtf8().contains("a name"));
  }

  /** An entry of release 0.4.0, which must replay as it was applied. */
  private static VerdictChange.Builder heeding(
      String author, String verdict, String note, int seen) {
    return change(author, verdict, note).setHeedsRemovals(true).setReplaces(seen);
  }

  @Test
  void noResentVerdictUndoesAColleaguesRemoval() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)));
    assertTrue(accepts(verdicts, heeding("Ana", "benign", "a name", 1)));
    assertTrue(accepts(verdicts, heeding("Bo", "", "", 2).setEraseNotes(true)));
    assertTrue(accepts(verdicts, heeding("Bo", "", "", 2).setEraseNotes(true)), "a retry");
    assertFalse(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)));
    assertFalse(accepts(verdicts, heeding("Ana", "benign", "a name", 1)));
    assertFalse(accepts(verdicts, heeding("Ana", "fraud", "a name", 2)), "her undo");
    assertEquals(List.of("3 Bo", "2 Ana benign", "1 Ana fraud"), history(verdicts));
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "anew", 3)));
    assertTrue(accepts(verdicts, heeding("Ana", "", "", 4)));
    assertFalse(accepts(verdicts, heeding("Bo", "", "", 2).setEraseNotes(true)), "a late retry");
    assertFalse(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)), "her erased note");
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "", 0)), "after her own removal");
  }

  @Test
  void aNoteThatWasNotErasedMayFollowItsAuthorsRemoval() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "anew", 0)));
    assertTrue(accepts(verdicts, heeding("Ana", "", "", 1)));
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "anew", 0)));
  }

  @Test
  void anErasureAfterARemovalIsARevisionToo() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)));
    assertTrue(accepts(verdicts, heeding("Ana", "", "", 1)));
    assertTrue(accepts(verdicts, heeding("Bo", "", "", 0).setEraseNotes(true)));
    assertFalse(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)));
    assertFalse(accepts(verdicts, heeding("Ana", "fraud", "a name", 2)));
    assertTrue(accepts(verdicts, heeding("Cy", "fraud", "", 0)));
    assertEquals(List.of("4 Cy fraud", "3 Bo", "2 Ana", "1 Ana fraud"), history(verdicts));
  }

  private static ByteString filler(int bytes) {
    return VerdictCommand.newBuilder()
        .setFiller(ByteString.copyFrom(new byte[bytes]))
        .build()
        .toByteString();
  }

  @Test
  void fillersCountOnlyFromTheOneThatClosesAnErasedNotesFile() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "a name", 0)));
    assertEquals(0, verdicts.fillersDue());
    assertTrue(accepts(verdicts, heeding("Ana", "", "", 1).setEraseNotes(true)));
    Verdicts restored = new Verdicts();
    restored.restore(verdicts.save());
    restored.apply(1, filler(0));
    assertEquals(Verdicts.FILLERS, restored.fillersDue());
    restored.apply(2, filler(LogRetention.SEGMENT_BYTES));
    restored.apply(3, filler(0));
    assertEquals(Verdicts.FILLERS - 2, restored.fillersDue());
  }

  @Test
  void anEarlierReleasesEntryStillPassesARemoval() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, change("Ana", "fraud", "")));
    assertTrue(accepts(verdicts, change("Bo", "", "").setReplaces(1)));
    assertTrue(accepts(verdicts, change("Ana", "fraud", "").setReplaces(1)));
  }

  @Test
  void theHistoryIsBoundedAndLosesItsOldestFirst() {
    Verdicts verdicts = new Verdicts();
    for (int i = 0; i < Verdicts.MAX_PAST + 3; i++) {
      assertTrue(accepts(verdicts, change("Ana", "fraud", "" + i)));
    }
    assertEquals(Verdicts.MAX_PAST + 1, verdicts.history(ID).size());
    assertEquals("2", verdicts.history(ID).getLast().getNote());
  }

  /** One member may hold the first release's snapshot, and another the entries behind it. */
  @Test
  void theFirstReleasesEntriesReplayToItsSnapshot() {
    Verdicts replayed = new Verdicts();
    replayed.apply(1, mark(11, "benign"));
    replayed.apply(2, mark(12, "fraud"));
    var saved =
        VerdictsState.newBuilder()
            .setVersion(1)
            .addRecentKeys(11)
            .addRecentKeys(12)
            .addVerdicts(StoredVerdict.newBuilder().setId(ID.bytes()).setVerdict("fraud"));
    assertEquals(saved.build().toByteString(), replayed.save());
    assertFalse(accepts(replayed, change("Bo", "benign", "").setReplaces(0)));
    assertTrue(accepts(replayed, change("Bo", "benign", "").setReplaces(1)));
    assertEquals(List.of("2 Bo benign", "1  fraud"), history(replayed));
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

  @Test
  void aLateVerdictDoesNotOverruleARemovalThatAlteredNothing() {
    Verdicts verdicts = new Verdicts();
    long key = 0;
    for (String verdict : List.of("", "fraud")) {
      var change = change("Ann", verdict, "").setHeedsRemovals(true).setReplaces(0);
      var command = VerdictCommand.newBuilder().setKey(++key).setChange(change);
      verdicts.apply(key, command.build().toByteString());
    }
    assertTrue(verdicts.of(ID).isEmpty());
  }

  @Test
  void norAVerdictThatWasGivenAgain() {
    Verdicts verdicts = new Verdicts();
    assertTrue(accepts(verdicts, heeding("Ana", "", "", 0)));
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "", 1)));
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "", 2)));
    assertTrue(accepts(verdicts, heeding("Ana", "fraud", "", 2)), "a retry");
    assertFalse(accepts(verdicts, heeding("Ana", "benign", "", 2)));
    assertEquals(List.of("3 Ana fraud", "2 Ana fraud", "1 Ana"), history(verdicts));
  }

  private static VerdictChange.Builder arrived(long arrival, String verdict) {
    return change("Ana", verdict, "").setHeedsRemovals(true).setArrival(arrival);
  }

  @Test
  void aVerdictThatWaitedOverrulesNoChangeSinceItsArrival() {
    Verdicts first = new Verdicts();
    assertTrue(accepts(first, arrived(0, "")));
    Verdicts verdicts = new Verdicts();
    verdicts.restore(first.save());
    assertThrows(Refusal.class, () -> accepts(verdicts, arrived(0, "fraud")));
    assertTrue(accepts(verdicts, arrived(1, "fraud")));
    assertTrue(accepts(verdicts, arrived(1, "fraud")), "its repeat");
    assertThrows(Refusal.class, () -> accepts(verdicts, arrived(2, "benign").setReplaces(1)));
    assertTrue(accepts(verdicts, arrived(3, "benign")));
    assertTrue(accepts(verdicts, arrived(3, "fraud").setReplaces(2)), "she saw it elsewhere");
  }

  @Test
  void changesToOtherRecordsHinderItOnlyOnceTheyAreForgotten() {
    Verdicts verdicts = new Verdicts();
    VerdictChange.Builder other = arrived(0, "");
    other.getVerdictBuilder().setId(ByteString.copyFromUtf8("another"));
    for (int i = 0; i <= OldVerdictRules.KEPT_TOUCHES; i++) {
      assertTrue(accepts(verdicts, other));
    }
    assertThrows(Refusal.class, () -> accepts(verdicts, arrived(0, "fraud")));
    assertTrue(accepts(verdicts, arrived(1, "fraud")));
  }
}
