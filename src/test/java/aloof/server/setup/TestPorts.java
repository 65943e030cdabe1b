package aloof.server.setup;

import java.util.List;

/** Places for processes that a test moves. */
public final class TestPorts {
  private TestPorts() {}

  public static String freeAddress() {
    return FreePorts.place(List.of("")).getFirst().address();
  }
}
