package aloof.web.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
  enum Kind {
    FRAUD,
    BAD_DATA
  }

  record Body(Kind verdict, int top, List<Body> more) {}

  private static String refusal(String json) {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    return assertThrows(Refusal.class, () -> Json.read(body, Body.class)).getMessage();
  }

  @Test
  void aWrongWordIsToldTheRightOnes() {
    assertEquals(
        "The field 'verdict' has a wrong value. Give one of: fraud, bad-data.",
        refusal("{'verdict': 'bad_data'}"));
    assertEquals(
        "The field 'more' has a wrong value. Give one of: fraud, bad-data.",
        refusal("{'more': [{'verdict': 'bad_data'}]}"));
    assertEquals("The field 'top' has a wrong value.", refusal("{'top': 'many'}"));
  }

  @Test
  void theItemsOfAListAreCheckedToo() {
    String body = "{'verdict': 'fraud', 'top': 1, 'more': [%s]}";
    assertEquals("The field 'verdict' is missing.", refusal(body.formatted("{'top': 1}")));
    assertEquals("The field 'more' has a wrong value.", refusal(body.formatted("null")));
  }
}
