# Tests that the fixes of 0.5.0's worst bugs changed

Three testers, models that wrote none of the changes, read the differences from 9b6bd42f to b4b4ecfe. [A later reading](second-reading-of-0.6.0.md) says what became of those called looser.

## Raft, pieces and reviews

- raft/ratis/TestRaftGroup (harness): as strict. A process is split into Host and Node; it adds stalls and seat transfer.
- raft/ratis/VoteGateTest: as strict, with two more assertions.
- server/setup/UpgradeTest: as strict for formats 1 to 4. The new format 5 runs only at the fixture's own ports.
- solve/IndexPropertiesTest: as strict (a helper's visibility only).
- storage/catalog/RacksTest: as strict (a helper extracted).
- storage/piece/BundleTest: as strict. The pinned name changed with format 3; the old name is pinned nowhere now.
- storage/piece/PieceTest: stricter. Bit flips cover formats 1, 2 and 3, and the old digest is still pinned.
- storage/piece/WipeTest, exceptForItsNameAWipedFileIsTheSame...: **looser**. It compares two files forced to one seal by TestPieces.sealedAlike, not the builder's real output. Real wiped files now differ in every check, by 32 bits of the name (which was already exempt, so nothing new leaks).
- storage/piece/PieceAttributesTest, the wipe test: **looser** in the same way.
- web/review/ExplanationsTest: as strict (a helper's parameter).

## Loads

- ChangeFileTest.soAreThoseOfOtherTools: as strict, two more cases.
- ChangeFileTest, the upload of changes (api.send became api.change): looser. Same assertions, but it now sends If-Match, so it no longer shows that this upload passes without an etag.
- FoldersTest (notes): stricter, exact texts in place of a count.
- ManifestsTest (five places): as strict. Made-up checksums became true ones, and there are four more cases.
- Scanned: a helper's new argument. As strict.
- UnitCheckTest (helper, anOrdinaryLoadAsksNoNode): as strict, new constructor. The helper gives the same sample for the small and the large question.
- WatermarkCases.soIsOneFromALogThatCountsAnew: renamed. The promise is narrower: the deletion now needs --adopt take. The changelog says so.
- RacksTest: the health helper was split out. As strict.
- UploadWorkerTest.anIdleWorkerEnds...: as strict, new arguments.
- python tests: no line changed or deleted.

## Guards, restores and the simulation

- history/ConsortiumLifeTest, Routine: as strict. Only west's first load gives --before-joining, and members' loads still wait for the ledger.
- sim/Books, refused undos: **looser**. A refusal is now excused by `Grounds.possible`, which is every earlier load that shares a passed-over id whenever the versioned load was overtaken or tied. It follows the new rule, but can hide needless refusals.
- sim/Books, committed undos: stricter (`Grounds.sure`).
- sim/FenceTest, confirm: as strict. Only the refusal's words changed.
- sim/LostHub, LostHubTest: as strict. Helpers were extracted.
- sim/PlantedBugs: as strict. The edit follows the code.
- sim/Referee: **looser** where a test calls `disregard`. No history with an interim ledger's id is inspected, so a list that it commits goes unchecked there.
- sim/SimNetwork: stricter (`admits`).
- sim/World: as strict, but vouching and scores now use only the folder's own keys, so no seed tries them with a given-out one.
- sim/VersionBook: additions only.
- backup/UnlinkedLoadTest: stricter. It still expects exit 0 for --before-joining on a member's emptied machines from a second folder.
- coordinator/CoordinatorTest, gateway/BacktestOutOfReachTest, CertificateNotaryTest, privacy/TestBank: as strict. Signatures only.
- ledger/RebuildTest: as strict, for another rule. A bank that only the configs name was dropped, and is now refused.
- ledger/ScheduleChangeTest: as strict, for another rule (`resumes`).
- rpc/Opened, TrustTest, WireTest, server/setup/SetupTest, web/Sockets, web/load/UploadWorkerTest: as strict. Signatures only.
- server/setup/KeyIssuerTest: stricter. The product loads the revocations, not the test.
- server/setup/UpgradeTest: stricter (fixture 5). That fixture keeps fixed ports, so parallel checkouts can clash.
- DrillTest, SiteStateTest, CoordinatorAddressesTest, GatewayTest, NightsTest, ForgottenLoadsTest, SettingsTest, TestKeys: additions only.
