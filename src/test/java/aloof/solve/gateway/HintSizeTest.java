package aloof.solve.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Limits;
import aloof.proto.Hint;
import aloof.proto.Hints;
import aloof.rpc.Network;
import aloof.solve.protocol.Codec;
import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class HintSizeTest {
  private static int bytes(int hints) {
    Hint largest =
        Hint.newBuilder()
            .setName(ByteString.copyFrom(new byte[Limits.MAX_ID_BYTES]))
            .setSalt(1)
            .setBound(1)
            .setVerdict(1)
            .setRadius(1)
            .setSearch(1)
            .setGroup(true)
            .build();
    return Hints.newBuilder()
        .addAllHints(Collections.nCopies(hints, largest))
        .build()
        .getSerializedSize();
  }

  @Test
  void theMostHintsFitOneMessageWithRoomForItsEnvelope() {
    assertTrue(bytes(Codec.MAX_HINTS) < Network.MAX_MESSAGE_BYTES - (1 << 20));
    assertTrue(bytes(750_000) > Network.MAX_MESSAGE_BYTES);
  }
}
