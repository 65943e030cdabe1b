package aloof.ingest;

import aloof.ingest.table.ColumnMap;
import aloof.model.Refusal;
import aloof.storage.load.BankClient;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A list's items have no names, and a new schema takes effect at a moment that no source can
 * foresee. So the bank notes each order that it has taken for granted. A source that was written
 * for any of them may come again, however many others have moved on.
 */
final class ListOrders {
  private static final String NOTES = "list/1/";

  private ListOrders() {}

  /**
   * Refuses a list that may hold other features than these, or in another order.
   *
   * @param declared the user's word for what it holds, or null
   */
  static void check(
      BankClient bank,
      List<String> features,
      @Nullable String declared,
      BiConsumer<String, ByteString> notes) {
    String wanted = String.join(",", features);
    if (declared != null) {
      if (!keys(declared).equals(keys(wanted))) {
        throw refusal("than --list-order says", wanted);
      }
      return;
    }
    List<List<String>> earlier =
        bank.noteNames(NOTES).stream()
            .flatMap(name -> bank.note(name).stream())
            .map(note -> Splitter.on(',').splitToList(note.toStringUtf8()))
            .toList();
    List<List<String>> unnoted = new ArrayList<>(List.of(hashes(features)));
    if (earlier.isEmpty()) {
      // Earlier releases noted nothing, so any of their loads may have been a list.
      bank.earlierOrders().forEach(names -> unnoted.add(hashes(names)));
    }
    if (!Stream.concat(earlier.stream(), unnoted.stream())
        .allMatch(order -> lengthTells(order, unnoted.getFirst()))) {
      throw refusal("than earlier lists had", wanted);
    }
    for (List<String> order : unnoted) {
      String note = String.join(",", order);
      notes.accept(NOTES + hash(note), ByteString.copyFromUtf8(note));
    }
  }

  /** The names themselves may not fit a note. */
  private static List<String> hashes(List<String> names) {
    return names.stream().map(ListOrders::hash).toList();
  }

  /** If features were only appended or only dropped, an outdated list has the wrong length. */
  private static boolean lengthTells(List<String> earlier, List<String> now) {
    return now.size() > earlier.size()
        ? now.subList(0, earlier.size()).equals(earlier)
        : earlier.stream().filter(now::contains).toList().equals(now);
  }

  private static List<String> keys(String names) {
    return Splitter.on(',').splitToStream(names).map(ColumnMap::key).toList();
  }

  private static String hash(String text) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(text).toString();
  }

  private static Refusal refusal(String than, String wanted) {
    return new Refusal(
        "The schema has other features or another order %s. Once the list's items are in this order, give --list-order %s"
            .formatted(than, wanted));
  }
}
