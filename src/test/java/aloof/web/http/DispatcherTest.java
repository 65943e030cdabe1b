package aloof.web.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class DispatcherTest {
  /** A stopping gateway cancels its tasks, and the caller should ask another. */
  @Test
  void aRequestThatIsCancelledIsAnOutageAndNoError() {
    assertEquals(503, Dispatcher.explain(new CancellationException()).status().code());
  }
}
