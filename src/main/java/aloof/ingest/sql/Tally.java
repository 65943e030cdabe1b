package aloof.ingest.sql;

import aloof.proto.WatermarkNote.Hashes;

/** The count and the sum of some hashes, which stand for them in any order. */
final class Tally {
  private long count;
  private long sum;

  void add(long hash) {
    count++;
    sum += hash;
  }

  long count() {
    return count;
  }

  Hashes toSet() {
    return Hashes.newBuilder().setCount(count).setSum(sum).build();
  }

  boolean matches(Hashes set) {
    return count == set.getCount() && sum == set.getSum();
  }
}
