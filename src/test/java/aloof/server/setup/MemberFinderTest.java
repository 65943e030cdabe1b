package aloof.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Unavailable;
import aloof.proto.ProcessEntry;
import aloof.proto.Seating;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.ThreadScheduler;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFinderTest {
  @TempDir Path dir;

  /** A ledger of one coordinator, the only process that answers. */
  private record Ledger(String at, long founding, long version) implements Network {
    @Override
    @SuppressWarnings("unchecked") // The finder only exchanges seatings.
    public <Q extends Message, R extends Message> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      var seating = Seating.newBuilder().setFounding(founding).setVersion(version);
      seating.addHoldersBuilder().setName("coordinator-1").setAddress(at);
      return address.equals(at)
          ? CompletableFuture.completedFuture((R) seating.build())
          : CompletableFuture.failedFuture(new Unavailable("No answer."));
    }
  }

  /** As one command of a folder whose config names old:1. */
  private void assertFinds(Ledger ledger) {
    var listed = ProcessEntry.newBuilder().setName("coordinator-1").setAddress("old:1").build();
    var memo = new SeatingFile(dir.resolve("seating"));
    try (ThreadScheduler scheduler = new ThreadScheduler()) {
      var finder = new MemberFinder(List.of(listed), memo, () -> ledger, scheduler);
      assertEquals(List.of(ledger.at()), Seats.addresses(finder.ask()));
      assertEquals(List.of(ledger.at()), Seats.addresses(finder.ask()));
    }
  }

  @Test
  void aFolderFindsALedgerThatIsFoundedAnewAfterAMove() {
    var moved = Seating.newBuilder().setFounding(1).setVersion(3);
    moved.addHoldersBuilder().setName("coordinator-1").setAddress("new:1");
    new SeatingFile(dir.resolve("seating")).write(moved.build());
    assertFinds(new Ledger("new:1", 1, 3));
    assertFinds(new Ledger("new:1", 0, 0));
    assertFinds(new Ledger("new:1", 2, 0));
    assertFinds(new Ledger("new:1", 2, 0));
    assertFinds(new Ledger("old:1", 3, 0));
  }
}
