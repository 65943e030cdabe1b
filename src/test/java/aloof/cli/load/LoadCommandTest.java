package aloof.cli.load;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.Feed;
import aloof.model.Unavailable;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LoadCommandTest {
  @Test
  void aDayThatASlowGatewayRefusesIsNoRefusalOfTheLoad() {
    Instant slowClock = Instant.parse("2027-03-07T07:00:00Z");
    String message =
        assertThrows(
                Unavailable.class,
                () -> LoadCommand.afterCommit(() -> Feed.check("2027-03-08", slowClock)))
            .getMessage();
    assertTrue(message.contains("The load stands") && message.contains("has begun"), message);
  }
}
