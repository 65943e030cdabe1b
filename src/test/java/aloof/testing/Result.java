package aloof.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** How a command ended, and what it printed. */
public record Result(int exit, String out, String err) {
  /** Asserts that the command succeeded. */
  public Result ok() {
    return exits(0);
  }

  public Result exits(int expected) {
    assertEquals(expected, exit, () -> err + out);
    return this;
  }

  public JsonNode json() {
    return JsonMapper.shared().readTree(out);
  }
}
