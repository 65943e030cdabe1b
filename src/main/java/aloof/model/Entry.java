package aloof.model;

import aloof.proto.EntryMessage;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A line of the list. The natural order is the list's: higher score, smaller id, smaller bank. */
public record Entry(String bank, RecordId id, double score) implements Comparable<Entry> {
  @Override
  public int compareTo(Entry other) {
    if (score != other.score) {
      return score > other.score ? -1 : 1;
    }
    int byId = id.compareTo(other.id);
    return byId != 0 ? byId : bank.compareTo(other.bank);
  }

  public EntryMessage toMessage() {
    return EntryMessage.newBuilder().setBank(bank).setId(id.bytes()).setScore(score).build();
  }

  public static Entry from(EntryMessage message) {
    return new Entry(message.getBank(), new RecordId(message.getId()), message.getScore());
  }

  /**
   * SHA-256 in hex over each entry's bank, id (both after their lengths) and score bits,
   * little-endian.
   */
  public static String digest(List<Entry> list) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Entry entry : list) {
      byte[] bank = entry.bank.getBytes(StandardCharsets.UTF_8);
      byte[] id = entry.id.bytes().toByteArray();
      hasher
          .putInt(bank.length)
          .putBytes(bank)
          .putInt(id.length)
          .putBytes(id)
          .putDouble(entry.score);
    }
    return hasher.hash().toString();
  }
}
