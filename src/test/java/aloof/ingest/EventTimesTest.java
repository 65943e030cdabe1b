package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.EventTimes;
import aloof.storage.piece.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A time is read whole or refused. Times without a zone are in Rome here. */
class EventTimesTest {
  @TempDir Path dir;

  private Scanned scan(String format, String cell) throws IOException {
    Path file = Files.writeString(dir.resolve("in.csv"), "id;a;b;at\n1;1;1;" + cell);
    return Scanned.of(
        AB, file, options("timeColumn", "at", "timeFormat", format, "timeZone", "Europe/Rome"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          |2024-02-01T08:30:00Z
          |2024-02-01 09:30
          |2024-02-01 10:30:00.000000+02
          |2024-02-01T14:00:00+05:30
          |2024-02-01 03:30:00 -0500
          |2024-02-01 09:30:00.0000000 +01:00
          |2024-02-01 08:30:00 utc
          |2024-02-01 08:30:00 +0000 UTC
          |2024-02-01 03:30:00.000 America/New_York
          |2024-02-01T09:30+01:00[Europe/Berlin]
          |2024-02-01-09.30.00.000000
          |2024/02/01 9:30
          |01.02.2024 9:30
          |1.2.2024, 09:30:00
          |1 Feb 2024 9:30 AM
          |1 February 2024 9:30
          |01-FEB-2024 12.30.00.000000 PM +04:00
          |Feb  1 2024  9:30AM
          dd/MM/yyyy HH:mm|01/02/2024 09:30
          M/d/yyyy h:mm a|2/1/2024 9:30 AM
          yyyy-MM-dd'T'HH:mm'Z'|2024-02-01T08:30Z
          yyyy-MM-dd HH:mm z|2024-02-01 03:30 EST
          yyyy-MM-dd HH:mm z|2024-02-01 03:30 est
          yyyy-MM-dd HH:mm z|2024-02-01 09:30 Europe/Rome
          yyyy-MM-dd HH:mm z|2024-02-01 09:30 GMT+01:00
          yyyy-MM-dd HH:mm zzzz|2024-02-01 03:30 Eastern Standard Time
          yyyy-MM-dd HH:mm v|2024-02-01 03:30 ET
          yyyy-MM-dd HH:mm vvvv|2024-02-01 03:30 Eastern Time
          EEE MMM dd HH:mm:ss z yyyy|Thu Feb 01 08:30:00 GMT 2024
          EEE MMM dd HH:mm:ss z yyyy|Thu Feb 01 08:30:00 UTC 2024
          EEE MMM dd HH:mm:ss z yyyy|Thu Feb 01 09:30:00 CET 2024
          epoch-millis|1.7067762e+12
          epoch-seconds|1.706776200E+09
          yyyy-MM-dd XXX|2024-02-01 -08:30
          epoch-seconds|1706776200
          epoch-seconds|1.7067762E9
          epoch-millis|1706776200000
          epoch-micros|1706776200000000
          epoch-nanos|1706776200000999999
          """)
  void everySpellingGivesTheSameInstant(String format, String cell) throws IOException {
    assertEquals(
        List.of(Instant.parse("2024-02-01T08:30:00Z").toEpochMilli()), scan(format, cell).times);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-02-01",
        "2024/02/01",
        "1 Feb 2024",
        "01-FEB-2024",
        "Feb 1, 2024",
        "1 Feb 2024 12:00 AM",
        "2024-02-01 00:00:00.0004"
      })
  void aDateBeginsAtMidnightInItsZone(String cell) throws IOException {
    assertEquals(
        List.of(Instant.parse("2024-01-31T23:00:00Z").toEpochMilli()), scan(null, cell).times);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          |01/02/2024|order of day and month
          |2023-02-29|not a time
          |1706776200|bare number
          |2024-02-01-05:00|not a time
          |2024-02-01 13:30 PM|not a time
          |2024-02-01 09:30:00 BC|not a time
          |2024-02-01 09:30 CST|abbreviation
          |2024-03-31 02:30|skipped
          epoch-millis|1706776200|1980 to 2199
          epoch-seconds|1706776200000|1980 to 2199
          epoch-seconds|20240201|1980 to 2199
          epoch-seconds|45323.4|1980 to 2199
          |2024-03-31 02:30 Europe/Rome|skipped
          yyyy-MM-dd HH:mm VV|2024-03-31 02:30 Europe/Rome|skipped
          yyyy-MM-dd HH:mm z|2024-07-01 09:30 est|abbreviation
          yyyy-MM-dd HH:mm z|2024-07-01 09:30 cet|abbreviation
          yyyy-MM-dd HH:mm z|2024-07-01 09:30 ist|abbreviation
          yyyy-MM-dd HH:mm z|2024-02-01 09:30 Cst|abbreviation
          yyyy-MM-dd HH:mm zzzz|2024-07-01 09:30 Eastern Standard Time|abbreviation
          epoch-millis|1.76723E+12|lost digits
          epoch-seconds|1.76723e+09|lost digits
          epoch-seconds|0|1980 to 2199
          yyyy-MM-dd hh:mm|2024-02-01 09:30|12-hour clock
          yyyy-MM-dd HH:mm:SS|2024-02-01 09:30:15|only in part
          yyyy-MM-dd mm:ss|2024-02-01 09:30|only in part
          yyyy-MM-dd HH:mm'+05:00'|2024-02-01 09:30+05:00|XXX
          yyyy-MM-dd HH:mm z|2024-07-01 09:30 EST|abbreviation
          yyyy-MM-dd HH:mm z|2024-02-01 09:30 IST|abbreviation
          yyyy-MM-dd HH:mm z|2024-02-01 09:30 PST|--time-zone
          yyyy-MM-dd HH:mm z|2024-07-01 09:30 CDT|--time-zone
          yyyy-MM-dd HH:mm v|2024-02-01 09:30 CT|--time-zone
          yyyy-MM-dd HH:mm vvvv|2024-07-01 09:30 Central Time|--time-zone
          """)
  void aTimeThatMightBeMisreadIsRefused(String format, String cell, String cause) {
    assertRefused(cause, () -> scan(format, cell));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\\N", "NULL", "NaT", "infinity", "0000-00-00 00:00:00"})
  void aMissingTimeNeverExpires(String cell) throws IOException {
    Scanned scanned = scan(null, cell);
    assertEquals(List.of(Batch.NO_TIME), scanned.times);
    assertTrue(scanned.warnings.getFirst().contains("never expire"));
  }

  @ParameterizedTest
  @CsvSource({
    "z, 2024-02-01 00:30 PST, America/Los_Angeles, 2024-02-01T08:30:00Z",
    "z, 2024-02-01 16:30 PST, Asia/Manila, 2024-02-01T08:30:00Z",
    "z, 2024-07-01 09:30 BST, Europe/London, 2024-07-01T08:30:00Z",
    "z, 2024-07-01 14:00 IST, Asia/Kolkata, 2024-07-01T08:30:00Z",
    "z, 2024-07-01 04:30 CDT, America/Havana, 2024-07-01T08:30:00Z",
    "z, 2024-07-01 16:30 CST, Asia/Shanghai, 2024-07-01T08:30:00Z",
    "z, 2024-11-03 01:30 PST, America/Los_Angeles, 2024-11-03T09:30:00Z",
    "z, 2024-07-01 04:30 EDT, America/Los_Angeles, 2024-07-01T08:30:00Z",
    "z, 2024-07-01 03:30 America/Chicago, UTC, 2024-07-01T08:30:00Z",
    "vvvv, 2024-07-01 02:30 Central Time, America/Regina, 2024-07-01T08:30:00Z",
    "vvvv, 2024-07-01 18:00 Australian Central Time, America/Chicago, 2024-07-01T08:30:00Z"
  })
  void theGivenZoneSettlesANameThatItShares(String letters, String cell, ZoneId zone, Instant at) {
    var times = new EventTimes("yyyy-MM-dd HH:mm " + letters, zone);
    assertEquals(at.toEpochMilli(), times.millis(cell));
  }

  @Test
  void aCountInAFloat32IsRefused() {
    var times = new EventTimes("epoch-seconds", ZoneOffset.UTC);
    assertThrows(BadCell.class, () -> times.millis(1706776200f));
  }

  @Test
  void aTimeThatWasConvertedFromAWrongUnitDrawsAWarning() throws IOException {
    assertTrue(scan(null, "1970-01-20 18:06:16.2").warnings.getFirst().contains("January 1970"));
  }

  @Test
  void aYearOfTwoDigitsIsNotInTheFirstCentury() {
    for (String pattern : List.of("d/M/y", "d/M/u")) {
      var times = new EventTimes(pattern, ZoneOffset.UTC);
      assertEquals(Instant.parse("2026-12-05T00:00:00Z").toEpochMilli(), times.millis("5/12/2026"));
      assertEquals(Instant.parse("0001-01-01T00:00:00Z").toEpochMilli(), times.millis("1/1/0001"));
      assertTrue(assertThrows(BadCell.class, () -> times.millis("5/12/26")).reason.contains("yy"));
    }
  }
}
