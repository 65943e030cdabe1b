package aloof.ingest;

import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.VersionRules;
import aloof.storage.load.Offer;
import aloof.storage.load.Ruling;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Counts the bank's rulings on a versioned load, and lists the rows that the user must decide. */
final class Rulings implements VersionedLoad.Hearer, AutoCloseable {
  private final Schema schema;
  private final Path listFile;
  private final Multiset<Ruling> counts = EnumMultiset.create(Ruling.class);
  private @Nullable CsvWriter list;

  Rulings(Schema schema, VersionRules rules, Path folder) {
    this.schema = schema;
    listFile = folder.resolve("adoption-" + Integer.toHexString(rules.getFeed()) + ".csv");
  }

  @Override
  public void begin() {
    counts.clear();
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    if (ruling != Ruling.SAME) {
      counts.add(ruling);
    }
    if (ruling.asks()) {
      boolean present = ruling == Ruling.DIFFERENT && offer.deletes();
      list(offer, present ? "present" : ruling.name().toLowerCase(Locale.ROOT));
    }
  }

  private void list(Offer offer, String state) {
    try {
      if (list == null) {
        list = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(listFile);
        list.writeRecord("id", "watermark", "event_time", "in_bank");
      }
      list.writeRecord(
          RejectsFile.escape(schema.format(offer.id())),
          offer.version().toString(),
          offer.time() == Batch.NO_TIME ? "" : Instant.ofEpochMilli(offer.time()).toString(),
          state);
    } catch (IOException | UncheckedIOException e) {
      throw FileErrors.unwritable(listFile, e);
    }
  }

  @Override
  public void end() {
    if (list != null) {
      close();
      throw new Refusal(question());
    }
  }

  private String question() {
    int missing = counts.count(Ruling.MISSING);
    int different = counts.count(Ruling.DIFFERENT);
    int newer = counts.count(Ruling.NEWER);
    var text = new StringJoiner(" ");
    if (missing + different > 0) {
      text.add(
          String.format(
              Locale.ROOT,
              "An earlier release or query may have fed this source, and the bank lacks %,d of its older rows and differs in %,d. They are new or were missed, or else deleted, expired or corrected on purpose: see %s. Load once with --adopt keep to leave the bank as it is, or with --adopt take to take them. For a new source, --adopt all takes them and asks no more.",
              missing,
              different,
              listFile));
    }
    if (newer > 0) {
      text.add(
          String.format(
              Locale.ROOT,
              "Another source, address or query, or an earlier poll, has loaded %,d of the ids with higher versions: see %s. If their watermarks have fallen since, load once with --adopt take. If this source only lags, wait, or give --adopt keep. If the higher must win, use --version-column for --watermark. If the sources count differently, give this one a --version-scope.",
              newer,
              listFile));
    }
    return text.toString();
  }

  long taken() {
    return counts.count(Ruling.TAKE);
  }

  /** Of the rows that were passed over although the bank never had them. */
  Optional<String> note() {
    int older = counts.count(Ruling.OLDER);
    int byHand = counts.count(Ruling.BY_HAND) + counts.count(Ruling.KEPT);
    return older + byHand == 0
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "Note: the bank has a higher version for %,d ids, and a change by hand for %,d. Those stand.",
                older,
                byHand));
  }

  @Override
  public void close() {
    try {
      if (list != null) {
        list.close();
        list = null;
      }
    } catch (IOException e) {
      throw FileErrors.unwritable(listFile, e);
    }
  }
}
