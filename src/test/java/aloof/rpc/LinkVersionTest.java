package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Sites upgrade one at a time while the link's version stays, so its messages must stay too. */
class LinkVersionTest {
  private static final String ADVICE =
      "The link's messages have changed. Raise Dialer.VERSION, unless this release already has, and run .ci/record-link.";

  @Test
  void theLinkIsAsItWasRecordedForItsVersion() throws IOException {
    LinkRecord recorded = LinkRecord.read();
    LinkRecord now = LinkRecord.ofThisBuild();
    assertEquals(Set.of(), Sets.symmetricDifference(recorded.lines(), now.lines()), ADVICE);
    assertEquals(recorded.version(), now.version(), ADVICE);
  }

  @Test
  void aLaterReleaseCanRecordAChangeOnlyUnderAHigherVersion() {
    var old = new LinkRecord(7, "0.7.0", new TreeSet<>());
    var changed = new TreeSet<>(Set.of("a field"));
    new LinkRecord(7, "0.7.0", changed).requireMayReplace(old);
    new LinkRecord(8, "0.7.1", changed).requireMayReplace(old);
    assertThrows(
        IllegalStateException.class,
        () -> new LinkRecord(7, "0.7.1", changed).requireMayReplace(old));
  }
}
