package aloof.history;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Recognizes feature values in raw bytes, whatever format holds them: a float64, or two neighboring
 * float32s, in either byte order. One float32 alone has too few digits to tell from chance.
 */
final class Fingerprints {
  private static final String SEVERAL_BANKS = "";

  private final Map<Long, String> owners = new HashMap<>();

  Fingerprints(History history) {
    for (Event.Write write :
        history.all(Event.Write.class).filter(w -> w.rows() != null).toList()) {
      for (double[] row : write.rows()) {
        add(row, write.bank());
        add(BruteForce.scale(row, history.setup()), write.bank());
      }
    }
  }

  private void add(double[] row, String bank) {
    for (int f = 0; f < row.length; f++) {
      if ((float) row[f] != row[f]) {
        add(Double.doubleToLongBits(row[f]), bank);
      }
      if (f > 0) {
        long first = Float.floatToIntBits((float) row[f - 1]);
        long second = Float.floatToIntBits((float) row[f]);
        add(first << 32 | (second & 0xFFFFFFFFL), bank);
        add(second << 32 | (first & 0xFFFFFFFFL), bank);
      }
    }
  }

  private void add(long bits, String bank) {
    owners.merge(bits, bank, (a, b) -> a.equals(b) ? a : SEVERAL_BANKS);
  }

  /** The banks whose values occur. Values that several banks loaded are passed over. */
  Set<String> ownersIn(byte[] bytes) {
    Set<String> found = new TreeSet<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int at = 0; at + Long.BYTES <= bytes.length; at++) {
      long bits = buffer.getLong(at);
      found.add(owners.getOrDefault(bits, SEVERAL_BANKS));
      found.add(owners.getOrDefault(Long.reverseBytes(bits), SEVERAL_BANKS));
    }
    found.remove(SEVERAL_BANKS);
    return found;
  }
}
