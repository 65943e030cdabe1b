package aloof.web.review;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Busy;
import aloof.model.Unavailable;
import aloof.web.http.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** There is room for 4 MiB. An export takes 3 while it is made, and its file 400 KiB. */
class ExportRoomTest {
  private static final int ROWS = 100_000;

  private final ExportRoom room = new ExportRoom(4 << 20, Duration.ZERO);

  private Reply export() {
    return room.make(ROWS, 40, () -> Reply.of("text/csv", new byte[400 << 10]));
  }

  @Test
  void largeExportsAreMadeOneAtATimeAndSmallOnesBesideThem() {
    room.make(
        ROWS,
        40,
        () -> {
          assertThrows(Busy.class, this::export);
          return room.make(100, 40, () -> Reply.json(List.of()));
        });
  }

  @Test
  void aFileHoldsItsRoomUntilItIsSent() {
    List<Reply> unsent = Stream.generate(this::export).limit(3).toList();
    assertThrows(Busy.class, this::export);
    unsent.getFirst().afterSending().run();
    assertEquals(400 << 10, export().body().length);
  }

  @Test
  void aFailedExportHoldsNone() {
    assertThrows(
        Unavailable.class,
        () ->
            room.make(
                ROWS,
                40,
                () -> {
                  throw new Unavailable("The nodes are down.");
                }));
    assertEquals(400 << 10, export().body().length);
  }
}
