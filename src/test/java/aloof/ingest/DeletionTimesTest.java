package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.Operations;
import aloof.storage.piece.Operation;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionTimesTest {
  private static Operation deletedAt(Object cell) {
    var times = new EventTimes("d/M/yyyy", ZoneOffset.UTC);
    return Operations.reader("deleted_at", "lsn", times).read(cell, null);
  }

  @Test
  void aZeroDateIsEmpty() {
    for (String cell : List.of("", "NULL", "0000-00-00", "0000-00-00 00:00:00.000000")) {
      assertEquals(Operation.STORE, deletedAt(cell), cell);
    }
  }

  @Test
  void aRealTimeDeletes() {
    for (Object cell :
        List.of(
            "2027-01-05 10:00:00",
            "5/1/2027",
            "1798761600",
            1798761600000L,
            LocalDate.of(2027, 1, 5))) {
      assertEquals(Operation.DELETE, deletedAt(cell), cell::toString);
    }
  }

  @Test
  void whatMayMarkALiveRowIsBad() {
    for (Object cell :
        List.of(
            "0",
            0L,
            "false",
            false,
            "infinity",
            "-infinity",
            "0001-01-01",
            "1900-01-01",
            "1970-01-01 00:00:01",
            "2038-01-19 03:14:07",
            "2079-06-06",
            "9999-12-31",
            Instant.EPOCH,
            LocalDateTime.MAX)) {
      assertThrows(BadCell.class, () -> deletedAt(cell), cell::toString);
    }
  }
}
