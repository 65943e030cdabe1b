package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.ProcessEntry;
import aloof.proto.Seating;
import aloof.raft.membership.Place;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.ThreadScheduler;
import aloof.testing.KnownBug;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder whose config names a, b and c. */
class MemberFinderTest implements Network {
  private static final Seating FIRST = seating(1, 0, "a", "b", "c");
  private static final Seating MOVED = seating(1, 3, "x", "y", "z");
  private static final Seating DRILL = seating(2, 0, "a", "b", "c");

  private final Map<String, Seating> running = new ConcurrentHashMap<>();
  private final List<String> notices = new ArrayList<>();

  private long place;

  @TempDir Path dir;

  private static Seating seating(long founding, long version, String... addresses) {
    var seating = Seating.newBuilder().setFounding(founding).setVersion(version);
    for (String address : addresses) {
      String name = "coordinator-" + (seating.getHoldersCount() + 1);
      seating.addHoldersBuilder().setName(name).setAddress(address);
    }
    return seating.build();
  }

  @Override
  @SuppressWarnings("unchecked") // The finder only asks for seatings.
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return running.containsKey(address)
        ? CompletableFuture.completedFuture((R) running.get(address))
        : CompletableFuture.failedFuture(new Unavailable("No answer."));
  }

  private SeatingFile memo() {
    return new SeatingFile(dir.resolve("seating"));
  }

  private void runOnly(Seating... sites) {
    running.clear();
    for (Seating site : sites) {
      Seats.addresses(site).forEach(address -> running.put(address, site));
    }
  }

  private List<String> command(Function<MemberFinder, List<String>> use) {
    List<ProcessEntry> listed = ClusterFolder.members("", FIRST);
    try (ThreadScheduler scheduler = new ThreadScheduler()) {
      return use.apply(
          new MemberFinder(listed, place, memo(), () -> this, scheduler, notices::add));
    }
  }

  private void assertFinds(Seating site) {
    assertEquals(Seats.addresses(site), command(MemberFinder::follow));
    assertEquals(Seats.addresses(site), command(finder -> Seats.addresses(finder.ask())));
  }

  @Test
  void aFolderFindsALedgerThatIsFoundedAnewAfterAMove() {
    memo().write(MOVED);
    for (Seating site :
        List.of(MOVED, seating(0, 0, "x", "y", "z"), seating(2, 0, "x", "y", "z"))) {
      runOnly(site);
      assertFinds(site);
    }
    assertEquals(2, memo().read().getFounding());
  }

  @Test
  void aDrillOnTheFirstHostsIsNotTakenForTheSite() {
    memo().write(MOVED);
    runOnly(MOVED, DRILL);
    assertFinds(MOVED);
    assertEquals(List.of(), notices);
  }

  @Test
  @KnownBug("ops-feed-loads-into-drill-on-old-hosts")
  void norByAFolderThatHasNeverBeenUsed() {
    runOnly(MOVED, DRILL);
    assertFinds(MOVED);
  }

  @Test
  void norIsOneOnHostsThatTheSiteHasLeftSinceTheLastCommand() {
    runOnly(FIRST);
    assertFinds(FIRST);
    Seating site = seating(1, 2, "x", "y", "c");
    runOnly(site, seating(2, 0, "a", "b", "d"));
    assertFinds(site);
  }

  @Test
  void anotherCopyStandsInForASilentSiteOnlyOnceTheUserHasSaidSo() {
    for (Seating copy : List.of(DRILL, seating(0, 0, "a", "b", "c"))) {
      memo().write(MOVED);
      runOnly(copy);
      assertFinds(MOVED);
      assertTrue(notices.removeLast().contains("delete " + memo().path()));
      notices.clear();
      assertTrue(memo().path().toFile().delete());
      assertFinds(copy);
    }
  }

  private static Seating elsewhere(Seating copy) {
    return copy.toBuilder().setPlace(7).build();
  }

  @Test
  void oneAtAnotherPlaceOnlyOnceTheFolderIsWrittenForIt() {
    Seating site = seating(1, 1, "a", "y", "z");
    for (long founding : List.of(1, 2)) {
      Seating copy = elsewhere(seating(founding, 4, "a", "v", "w"));
      place = 0;
      memo().write(site);
      runOnly(copy);
      assertEquals(List.of(Place.NOWHERE, "y", "z"), command(MemberFinder::follow));
      assertTrue(notices.removeLast().contains("aloof setup key"));
      assertEquals(site, memo().read());
      place = 7;
      assertTrue(memo().path().toFile().delete());
      assertFinds(copy);
    }
  }

  @Test
  void aNewFolderIsNotOutvotedByADrillOnMostOfItsHosts() {
    Seating site = seating(1, 2, "x", "y", "c");
    runOnly(site, elsewhere(seating(2, 0, "a", "b", "d")));
    assertFinds(site);
  }

  @Test
  @KnownBug("last-drill-on-retired-hosts")
  void norDoesItCallADrillThatItCouldNotAsk() {
    List<String> duringACut = command(MemberFinder::follow);
    runOnly(seating(1, 2, "x", "y", "c"), elsewhere(seating(2, 0, "a", "b", "d")));
    assertEquals(
        List.of(),
        duringACut.stream()
            .filter(at -> running.containsKey(at) && running.get(at).getPlace() != place)
            .toList());
  }

  @Test
  void aMemberIsFollowedToAHostThatOnlyTheConfigsName() {
    memo().write(FIRST);
    Seating site = seating(1, 0, "x", "b", "c");
    runOnly(site);
    assertFinds(site);
    assertEquals(site, memo().read());
  }

  @Test
  void aListedProcessLeadsToTheSuccessorsOfSilentMembers() {
    memo().write(MOVED);
    Seating site = seating(1, 6, "c", "v", "w");
    runOnly(site, seating(2, 0, "a", "b", "d"));
    assertFinds(site);
  }

  @Test
  void aRestoredSiteIsWhereItsOwnConfigsSay() {
    memo().write(seating(1, 2, "x", "y", "c"));
    Seating restored = seating(2, 0, "x", "y", "c");
    runOnly(restored);
    assertFinds(restored);
    running.remove("c");
    assertFinds(restored);
  }

  @Test
  void oneOldOrEmptyDiskDoesNotMakeTheFolderForgetItsSite() {
    memo().write(MOVED);
    for (long founding : List.of(0, 9)) {
      running.put("z", seating(founding, 0, "a", "b", "z"));
      command(MemberFinder::follow);
      assertEquals(MOVED, memo().read());
    }
  }
}
