package aloof.ingest;

import aloof.ingest.table.IdRule;
import aloof.ingest.table.Ids;
import aloof.model.Refusal;
import aloof.model.SpreadsheetGuard;
import aloof.storage.piece.Batch;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What no single cell shows to be wrong, but a whole column may. */
final class ColumnWarnings {
  private static final long JANUARY_1970 = Duration.ofDays(31).toMillis();

  private final Map<String, String> currencies = new HashMap<>();
  private long textIds;
  private long changedIds;
  private boolean guardedIds;
  private @Nullable String firstDoubtedPlace;
  private long untimed;
  private long atEpoch;
  private boolean instants;

  void addTextId(String id) {
    textIds++;
    changedIds += Ids.looksChanged(id) ? 1 : 0;
    guardedIds |= SpreadsheetGuard.isGuarded(id);
  }

  void addDoubtedId(String place) {
    firstDoubtedPlace = firstDoubtedPlace == null ? place : firstDoubtedPlace;
  }

  /** For what a single id shows, so that a large load ends at once. */
  void refuseOddId(String table) {
    // An export for spreadsheets changes only some ids, so one is enough.
    if (guardedIds) {
      throw new Refusal(
          table
              + ": an id has an apostrophe in front or is like =\"007\", as in an export for spreadsheets. Remove those or export plain CSV, or give --verbatim-ids if they are right.");
    }
    if (firstDoubtedPlace != null) {
      throw new Refusal("%s, %s: %s.".formatted(table, firstDoubtedPlace, IdRule.DOUBT));
    }
  }

  void addTime(@Nullable Object cell, long millis) {
    untimed += millis == Batch.NO_TIME ? 1 : 0;
    atEpoch += millis >= 0 && millis < JANUARY_1970 ? 1 : 0;
    instants |= cell instanceof Instant || cell instanceof OffsetDateTime;
  }

  void addCurrency(String column, String sign) {
    if (!currencies.computeIfAbsent(column, _ -> sign).equals(sign)) {
      throw new Refusal("The column '" + column + "' has amounts in more than one currency.");
    }
  }

  void add(ColumnWarnings later) {
    later.currencies.forEach(this::addCurrency);
    textIds += later.textIds;
    changedIds += later.changedIds;
    untimed += later.untimed;
    atEpoch += later.atEpoch;
    instants |= later.instants;
  }

  /** Whether some times had a type that fixes their zone. */
  boolean sawInstants() {
    return instants;
  }

  /** The warnings about one table's ids. An export changes a whole column, and that is refused. */
  List<String> judgeIds(String table) {
    String changed =
        "in quotes, padded with spaces or spelled like 101.0, and so are not the same ids as without";
    if (2 * changedIds > textIds) {
      throw new Refusal(
          "%s: most ids are %s. Export them as plain text, or give --verbatim-ids if they are right."
              .formatted(table, changed));
    }
    return changedIds == 0
        ? List.of()
        : List.of("%s of the ids in %s are %s.".formatted(changedIds, table, changed));
  }

  List<String> judgeTimes() {
    List<String> warnings = new ArrayList<>();
    if (untimed > 0) {
      warnings.add(
          untimed
              + " of the rows have no event time, so they will be in no window and never expire.");
    }
    if (atEpoch > 0) {
      warnings.add(atEpoch + " of the rows are dated January 1970, as if counted in a wrong unit.");
    }
    return warnings;
  }
}
