package aloof.storage.load;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdDigest;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Gathers a versioned load's rows, so that all those of one id meet, however far apart they came.
 */
final class Offers implements AutoCloseable {
  /** A bucket must fit the memory: of 300 million rows of 40 features, it then has 60 MB. */
  private static final int LEAST_BUCKETS = 1024;

  private static final long SHARE_BYTES = 4 << 20;

  private static final Version ABOVE_ALL = new Version(Long.MAX_VALUE, 0);

  /** Some buckets of one partition, which are read together. */
  record Share(int partition, int from, int to, long bytes) {}

  private final Schema schema;
  private final long columns;
  private final boolean keepValues;
  private final int partitions;
  private final int bucketsEach;
  private final Spool spool;
  private final IdDigest.Maker digests;
  private final ByteBuffer entry;
  private final double[] values;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final Supplier<String> digest = Suppliers.memoize(() -> hasher.hash().toString());
  private long count;
  private long firstHalves;
  private boolean timeVersions;
  private boolean anyUnreadable;
  private boolean anyHalves;

  Offers(Schema schema, boolean keepValues, int partitions, IdDigest.Maker digests, Path folder) {
    this.digests = digests;
    this.schema = schema;
    columns = Stamp.columns(schema);
    this.keepValues = keepValues;
    this.partitions = partitions;
    bucketsEach = Math.ceilDiv(LEAST_BUCKETS, partitions);
    spool = new Spool(partitions * bucketsEach, folder);
    entry = ByteBuffer.allocate(Offer.mostBytes(schema.size(), Limits.MAX_ID_BYTES));
    values = new double[schema.size()];
  }

  void add(Batch batch) {
    Version[] versions = Objects.requireNonNull(batch.versions());
    for (int row = 0; row < batch.rows(); row++) {
      Operation operation = Objects.requireNonNull(batch.operations())[row];
      if (operation == Operation.UNREADABLE || operation == Operation.UNVERSIONED) {
        anyUnreadable = true;
        if (operation == Operation.UNVERSIONED) {
          add(batch, row, ABOVE_ALL);
        }
        continue;
      }
      if (batch.isGood(row)) {
        if (count++ > 0 && versions[row].isTime() != timeVersions) {
          throw new Refusal("Some of the load's versions are times, and others are numbers.");
        }
        timeVersions = versions[row].isTime();
      }
      if (operation == Operation.FIRST_HALF) {
        firstHalves = 31 * firstHalves + count;
      }
      anyHalves |= operation != operation.inWholeSource();
      add(batch, row, versions[row]);
    }
  }

  private void add(Batch batch, int row, Version version) {
    byte[] text = schema.textIds() ? Objects.requireNonNull(batch.textIds())[row] : null;
    long key = text != null ? IdKeys.of(text) : Objects.requireNonNull(batch.ids())[row];
    long time = batch.times() == null ? Batch.NO_TIME : batch.times()[row];
    Operation operation = Objects.requireNonNull(batch.operations())[row];
    boolean read = operation.stores() && readValues(batch, row);
    long content =
        switch (operation) {
          case STORE, AFTER, SECOND_HALF ->
              read
                  ? Stamp.content(columns, values, time, schema.attributes(), batch.attributes(row))
                  : Stamp.UNREAD;
          case DELETE, CLEAR, FIRST_HALF -> Stamp.DELETED;
          case BEFORE -> Stamp.BEFORE;
          case REJECTED, UNVERSIONED, UNREADABLE -> Offer.REJECTED;
        };
    Offer.writeId(entry.clear(), key, text, version, content);
    // Earlier releases' digests, which a repeat must match, lack such rows.
    if (operation != Operation.UNVERSIONED) {
      hasher.putBytes(entry.array(), entry.arrayOffset(), entry.position());
    }
    Offer.writeOperation(entry, operation);
    if (read && keepValues) {
      Offer.writeValues(entry, time, values, batch.floats() != null, batch.attributes(row));
    } else {
      Offer.writeNoValues(entry);
    }
    // A bucket is a range of digests, so each request reads only its part of a partition's stamps.
    int part =
        (int) Math.unsignedMultiplyHigh(digests.of(key, text).head() ^ Long.MIN_VALUE, bucketsEach);
    spool.add(IdKeys.partition(key, partitions) * bucketsEach + part, entry.flip());
  }

  /** A hash of which rows are first halves, or 0. The digest takes those for deletions. */
  long firstHalves() {
    return firstHalves;
  }

  private boolean readValues(Batch batch, int row) {
    float[] floats = batch.floats();
    if (floats != null) {
      for (int f = 0; f < values.length; f++) {
        values[f] = floats[row * values.length + f];
      }
    } else if (batch.doubles() != null) {
      System.arraycopy(batch.doubles(), row * values.length, values, 0, values.length);
    }
    return floats != null || batch.doubles() != null;
  }

  long count() {
    return count;
  }

  /** Whether a bad row may have any id and version. */
  boolean anyUnreadable() {
    return anyUnreadable;
  }

  /** Whether any row is marked as half of an update. */
  boolean anyHalves() {
    return anyHalves;
  }

  /** Of all that was added, whatever the bank takes of it. */
  String digest() {
    return digest.get();
  }

  /** By rising partition. None is empty. */
  List<Share> shares() {
    List<Share> shares = new ArrayList<>();
    long bytes = 0;
    for (int bucket = 0, from = 0; bucket < partitions * bucketsEach; bucket++) {
      bytes += spool.bytes(bucket);
      if (bytes >= SHARE_BYTES || (bucket + 1) % bucketsEach == 0) {
        if (bytes > 0) {
          shares.add(new Share(bucket / bucketsEach, from, bucket + 1, bytes));
        }
        from = bucket + 1;
        bytes = 0;
      }
    }
    return shares;
  }

  /**
   * For each id, the one with the highest version. Safe for many threads.
   *
   * @param sorted from {@link #all}
   * @param countDeletions whether a deletion that is named twice differs from one that is named
   *     once
   */
  List<Offer> newest(List<Offer> sorted, boolean countDeletions) {
    List<Offer> newest = new ArrayList<>();
    Offer first = null;
    for (Offer offer : effective(sorted)) {
      if (first == null || !offer.sameId(first)) {
        newest.add(offer);
        first = offer;
      } else if (!offer.version().equals(first.version())) {
        first = offer;
      } else if (offer.deletes() ? !first.deletes() : offer.content() != first.content()) {
        throw new Refusal(
            "The id %s has two different rows of version %s. Name a column that orders all of an id's changes."
                .formatted(schema.formatMasked(offer.id()), offer.version()));
      } else if (offer.deletes() && countDeletions) {
        first.countDeletion();
      }
    }
    return newest;
  }

  /** In their natural order. */
  List<Offer> all(Share share) {
    List<Offer> all = new ArrayList<>();
    for (int bucket = share.from(); bucket < share.to(); bucket++) {
      for (ByteBuffer block : spool.blocks(bucket)) {
        while (block.hasRemaining()) {
          all.add(new Offer(block, schema.size()));
        }
      }
    }
    return sorted(all);
  }

  /** Sorting the keys' leading bits as plain numbers leaves little to compare. */
  private static List<Offer> sorted(List<Offer> offers) {
    var keys = offers.stream().mapToLong(Offer::key).summaryStatistics();
    int shift = Math.max(0, 33 - Long.numberOfLeadingZeros(keys.getMax() - keys.getMin()));
    long[] order = new long[offers.size()];
    Arrays.setAll(order, at -> (((offers.get(at).key() - keys.getMin()) >>> shift) << 32) | at);
    Arrays.sort(order);
    Offer[] sorted = new Offer[order.length];
    Arrays.setAll(sorted, at -> offers.get((int) order[at]));
    Arrays.sort(sorted);
    return Arrays.asList(sorted);
  }

  /** Without bad rows, and without the earlier images of updates that kept their ids. */
  private static List<Offer> effective(List<Offer> sorted) {
    List<Offer> kept = new ArrayList<>(sorted.size());
    Offer last = null;
    for (Offer offer : sorted) {
      boolean idKept =
          offer.content() == Stamp.BEFORE && last != null && offer.sameIdAndVersion(last);
      if (last != null && last.content() == Offer.REJECTED && offer.sameId(last)) {
        offer.supersede();
      }
      if (!idKept && offer.content() != Offer.REJECTED) {
        kept.add(offer);
      }
      last = idKept ? last : offer;
    }
    return kept;
  }

  @Override
  public void close() {
    spool.close();
  }
}
