package aloof.ingest;

import aloof.proto.LoadReceipt;
import com.google.errorprone.annotations.FormatMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a load did. {@code stored} is the bank's acknowledgement, and is null after a dry run. */
public record Receipt(
    long accepted, long rejected, List<String> warnings, @Nullable LoadReceipt stored) {

  public Map<String, Object> json() {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("status", stored == null ? "checked" : "committed");
    json.put("read", accepted + rejected);
    json.put("rows", accepted);
    json.put("rejected", rejected);
    if (stored != null) {
      if (stored.getDeletion()) {
        json.put("deleted", stored.getReplaced());
      } else {
        json.put("new", stored.getAdded());
        json.put("replaced", stored.getReplaced());
      }
      json.put("position", stored.getPosition());
      json.put("key", stored.getKey());
      json.put("digest", stored.getDigest());
    }
    json.put("warnings", warnings);
    return json;
  }

  public String sentence() {
    String aside =
        rejected == 0 ? "" : format(" Rejected %,d of %,d read.", rejected, accepted + rejected);
    if (stored == null) {
      return format("Dry run: %,d rows are fine, and nothing was changed.%s", accepted, aside);
    }
    String done =
        stored.getDeletion()
            ? format("Deleted %,d records for %,d ids", stored.getReplaced(), accepted)
            : format(
                "Loaded %,d rows (%,d new, %,d replaced)",
                accepted, stored.getAdded(), stored.getReplaced());
    return format(
        "%s at position %d, key %s.%s", done, stored.getPosition(), stored.getKey(), aside);
  }

  @FormatMethod
  private static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
