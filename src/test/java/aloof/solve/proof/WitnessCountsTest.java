package aloof.solve.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.Vouchers;
import aloof.rpc.Network;
import aloof.solve.proof.WitnessCounts.Need;
import com.google.common.collect.Lists;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WitnessCountsTest {
  @Test
  void aPageOfTheLargestProofsFitsAMessage() {
    int k = 1000;
    WitnessCounts counts = new WitnessCounts(k);
    for (long handle = 1; handle <= 8000 && counts.turnTo(handle, Need.CENTER); handle++) {
      for (int witness = 1; witness <= k + 1; witness++) {
        counts.add(Math.PI * witness, 1);
      }
    }
    Vouchers page = counts.toMessage();
    assertTrue(page.getSerializedSize() < Network.MAX_MESSAGE_BYTES);
    assertTrue(page.getMore());
    assertEquals(
        Set.of(k + 1),
        Set.copyOf(Lists.transform(Pages.proofs(page), proof -> proof.rings().size())));
  }
}
