package aloof.ingest;

import aloof.proto.LoadReceipt;
import aloof.storage.catalog.Etags;
import aloof.storage.load.BankClient;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.base.Strings;
import com.google.errorprone.annotations.FormatMethod;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a load did.
 *
 * @param stored the bank's acknowledgement, or null after a dry run
 * @param repeated the key had been committed before, so nothing changed and {@code stored} is old
 * @param revision see {@link Etags#after}
 * @param passedOver the good rows besides the accepted, or null without versions
 */
public record Receipt(
    long accepted,
    long rejected,
    List<String> warnings,
    @Nullable LoadReceipt stored,
    boolean repeated,
    long revision,
    @Nullable Long passedOver) {

  Receipt(
      long accepted,
      long rejected,
      List<String> warnings,
      @Nullable LoadReceipt stored,
      boolean repeated) {
    this(accepted, rejected, warnings, stored, repeated, 0, passedOver(stored));
  }

  private static @Nullable Long passedOver(@Nullable LoadReceipt stored) {
    return stored != null && stored.hasPassedOver() ? stored.getPassedOver() : null;
  }

  Receipt at(long answered) {
    return new Receipt(accepted, rejected, warnings, stored, repeated, answered, passedOver);
  }

  Receipt asDryRun() {
    return new Receipt(accepted, rejected, warnings, null, repeated, 0, passedOver);
  }

  public enum Outcome {
    @JsonProperty("committed")
    COMMITTED,
    @JsonProperty("checked")
    CHECKED
  }

  /**
   * As the command and the API print it. The bank's list of loads lacks what only a loader knew.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonTypeName("Receipt")
  public record Json(
      Outcome status,
      @JsonPropertyDescription(
              "In a list: whether the coordinators are known to have confirmed it. Until they do, it is stored but not acknowledged.")
          @Nullable Boolean confirmed,
      @JsonPropertyDescription(
              "The key was used before. Nothing changed, and the counts are those of the first time.")
          @Nullable Boolean repeated,
      @Nullable Long read,
      long rows,
      @Nullable Long rejected,
      @JsonPropertyDescription("With versions: the rows that lost to a stored one or to another.")
          @Nullable Long passedOver,
      @JsonProperty("new") @Nullable Long added,
      @Nullable Long replaced,
      @Nullable Long deleted,
      @JsonPropertyDescription("Of an undo: the position of the load that it took back.")
          @Nullable Long undoes,
      @JsonPropertyDescription("Of an undo: the replaced rows that were the same before the load.")
          @Nullable Long unchanged,
      @JsonPropertyDescription("Present for a change of the keep rule, which has no undo.")
          @Nullable Boolean keepRule,
      @JsonPropertyDescription("The load is in every snapshot cut after this answer.")
          @Nullable Long position,
      @JsonPropertyDescription("Names the records after this load. Send it as If-Match.")
          @Nullable String etag,
      @Nullable String key,
      @JsonPropertyDescription("The file or database.") @Nullable String source,
      @JsonPropertyDescription("The person, or the name of the key.") @Nullable String by,
      @Nullable String digest,
      @Nullable Instant at,
      @Nullable List<String> warnings,
      @Nullable List<String> notes) {}

  public static Receipt of(BankClient.Undone undone) {
    LoadReceipt undo = undone.receipt();
    List<String> warnings =
        undo.getUnchanged() == 0
            ? List.of()
            : List.of(
                format(
                    "%,d rows are as they were, since an earlier load had stored the same. If they"
                        + " are wrong, undo that load too.",
                    undo.getUnchanged()));
    return new Receipt(
        undo.getRows(), 0, warnings, undo, undone.repeated(), undone.revision(), null);
  }

  public Json json() {
    return json(null);
  }

  /** With what the readers remarked on the way. */
  public Json json(@Nullable List<String> notes) {
    String etag = stored == null ? null : Etags.format(Etags.after(stored, revision));
    return json(accepted, passedOver, rejected, stored, etag, null, repeated, warnings, notes);
  }

  public static Json listed(LoadReceipt load, boolean confirmed) {
    return json(load.getRows(), passedOver(load), null, load, null, confirmed, null, null, null);
  }

  private static Json json(
      long rows,
      @Nullable Long passedOver,
      @Nullable Long rejected,
      @Nullable LoadReceipt stored,
      @Nullable String etag,
      @Nullable Boolean confirmed,
      @Nullable Boolean repeated,
      @Nullable List<String> warnings,
      @Nullable List<String> notes) {
    return new Json(
        stored == null ? Outcome.CHECKED : Outcome.COMMITTED,
        confirmed,
        repeated,
        rejected == null ? null : rows + rejected + (passedOver == null ? 0 : passedOver),
        rows,
        rejected,
        passedOver,
        stored == null || stored.getDeletion() ? null : stored.getAdded(),
        stored == null || stored.getDeletion() ? null : stored.getReplaced(),
        stored == null ? null : deleted(stored),
        stored == null || stored.getUndoes() == 0 ? null : stored.getUndoes(),
        stored == null || stored.getUndoes() == 0 ? null : stored.getUnchanged(),
        (stored != null && stored.getKeepRule()) ? true : null,
        stored == null ? null : stored.getPosition(),
        etag,
        stored == null ? null : stored.getKey(),
        stored == null ? null : Strings.emptyToNull(stored.getSource()),
        stored == null ? null : Strings.emptyToNull(stored.getBy()),
        stored == null ? null : stored.getDigest(),
        stored == null ? null : Instant.ofEpochMilli(stored.getTimeMillis()),
        warnings,
        notes);
  }

  private static @Nullable Long deleted(LoadReceipt stored) {
    if (stored.getUndoes() > 0 || (stored.hasPassedOver() && !stored.getDeletion())) {
      return stored.getRemoved();
    }
    return stored.getDeletion() ? stored.getReplaced() : null;
  }

  public String sentence() {
    long passed = passedOver == null ? 0 : passedOver;
    String aside =
        (passed == 0 ? "" : format(" Passed over %,d rows.", passed))
            + (rejected == 0
                ? ""
                : format(" Rejected %,d of %,d read.", rejected, accepted + passed + rejected));
    if (stored == null) {
      return format("Dry run: %,d rows are fine, and nothing was changed.%s", accepted, aside);
    }
    if (stored.getUndoes() > 0) {
      return repeated
          ? format(
              "Nothing changed: the load was already undone at position %d.", stored.getPosition())
          : format(
              "Undid the load of position %d: restored %,d rows and removed %,d, at position %d.",
              stored.getUndoes(),
              stored.getAdded() + stored.getReplaced() - stored.getUnchanged(),
              stored.getRemoved(),
              stored.getPosition());
    }
    if (repeated) {
      return format(
          "Nothing changed: the key %s was already used at position %d, on %s.",
          stored.getKey(),
          stored.getPosition(),
          Instant.ofEpochMilli(stored.getTimeMillis()).truncatedTo(ChronoUnit.SECONDS));
    }
    String done =
        stored.getDeletion()
            ? format("Deleted %,d records for %,d ids", stored.getReplaced(), accepted)
            : format(
                "Loaded %,d rows (%,d new, %,d replaced%s)",
                accepted,
                stored.getAdded(),
                stored.getReplaced(),
                stored.getRemoved() == 0 ? "" : format(", %,d deleted", stored.getRemoved()));
    return format(
        "%s at position %d, key %s.%s", done, stored.getPosition(), stored.getKey(), aside);
  }

  @FormatMethod
  private static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
