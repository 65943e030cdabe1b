package aloof.history;

import java.time.Instant;
import java.util.List;

/** A run's JSON, with the fields that the promises are about. Absent lists and texts are null. */
record Run(
    String run,
    String status,
    long snapshot,
    long records,
    int top,
    int neighbors,
    String method,
    String digest,
    long crossSiteBytes,
    long disclosedRecords,
    List<Bank> banks,
    List<Outlier> outliers,
    String reason,
    List<String> waitingFor,
    Instant since,
    Instant neighborsBefore,
    int perBank,
    long after,
    Instant lateSince) {
  record Bank(
      String bank, long records, long bytesSent, long bytesReceived, long disclosedRecords) {}

  record Outlier(int rank, String bank, String id, double score) {}

  boolean committed() {
    return status.equals("committed");
  }

  boolean ended() {
    return !status.equals("running");
  }
}
