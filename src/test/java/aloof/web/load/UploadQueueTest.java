package aloof.web.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.RequestArrival;
import aloof.web.http.Arrival;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
  private final UploadQueue queue = new UploadQueue();

  private static Arrival arrival(long order) {
    return new Arrival(order, RequestArrival.getDefaultInstance(), 0, 0);
  }

  @Test
  void onlyWhatArrivedEarlierIsAhead() {
    queue.loaded(arrival(1), 7);
    queue.loaded(arrival(3), 8);
    assertEquals(List.of(7L), queue.behindOthers(arrival(2)).getAheadList());
  }

  @Test
  void anUploadThatGaveUpHoldsNobodyUp() throws InterruptedException {
    assertTrue(queue.enter(arrival(1), Duration.ZERO));
    assertFalse(queue.enter(arrival(2), Duration.ZERO));
    queue.leave();
    assertTrue(queue.enter(arrival(3), Duration.ZERO));
  }
}
