package aloof.web.review;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.load.BankClient;
import aloof.storage.load.StoredRecords;
import aloof.task.Scheduler;
import aloof.web.review.Reviews.Compared;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the bank stores of its own records on a list. They are fetched together when somebody first
 * looks, and in the background, so that the list can be read while the nodes don't answer.
 */
public final class ListedRecords {
  private static final int IDS_AT_ONCE = 500;

  /**
   * @param values in the snapshot's order, with NaN for an empty one. Kept only for a list's first
   *     {@link Explanations#PER_LIST}
   */
  record Details(
      @Nullable Instant time,
      Map<String, String> attributes,
      @Nullable ImmutableDoubleArray values) {
    /** About its size on the heap. */
    long bytes() {
      return 160 + 96L * attributes.size() + (values == null ? 0 : 8L * values.length());
    }
  }

  private record Key(Reviews.Key list, long snapshot) {}

  private final BankClient bank;
  private final SharedWork<Key, Optional<Map<RecordId, Details>>> fetches;

  public ListedRecords(BankClient bank, Scheduler scheduler) {
    this.bank = bank;
    fetches =
        new SharedWork<>(
            "fetch listed",
            scheduler,
            Optional::isEmpty,
            found -> found.orElse(Map.of()).values().stream().mapToLong(Details::bytes).sum());
  }

  /** Empty unless they come within {@code patience} of the fetch's start. */
  Optional<Map<RecordId, Details>> of(
      Compared list, Supplier<List<RecordId>> ownIds, List<String> features, Duration patience) {
    var key = new Key(list.key(), list.snapshot());
    return fetches
        .get(
            key,
            () -> tryFetch(key.snapshot, ownIds.get(), features),
            patience.minus(fetches.age(key)))
        .flatMap(found -> found);
  }

  private Optional<Map<RecordId, Details>> tryFetch(
      long snapshot, List<RecordId> ids, List<String> features) {
    try {
      return Optional.of(fetch(snapshot, ids, features));
    } catch (RuntimeException e) {
      // The list is still worth reading without them.
      System.getLogger("aloof.web").log(Level.WARNING, "Listed records can't be read: " + e);
      return Optional.empty();
    }
  }

  /** Drops those of retired snapshots, whose deleted records must be gone everywhere. */
  void forget(LongPredicate retired) {
    fetches.forget(key -> retired.test(key.snapshot));
  }

  /** A pseudonym under a lost key can be too long for an id. */
  private static boolean canStore(Schema schema, RecordId id) {
    try {
      return schema.parseId(schema.format(id)).equals(id);
    } catch (Refusal _) {
      return false;
    }
  }

  Map<RecordId, Details> fetch(long snapshot, List<RecordId> ids, List<String> features) {
    Schema schema = bank.schema();
    Map<RecordId, Details> details = new HashMap<>();
    List<RecordId> storable = ids.stream().filter(id -> canStore(schema, id)).toList();
    for (List<RecordId> some : Lists.partition(storable, IDS_AT_ONCE)) {
      for (StoredRecords.Found found :
          bank.records(OptionalLong.of(snapshot)).findAll(Lists.transform(some, schema::format))) {
        ImmutableDoubleArray values =
            details.size() >= Explanations.PER_LIST
                ? null
                : ImmutableDoubleArray.copyOf(
                    features.stream()
                        .mapToDouble(name -> found.features().getOrDefault(name, Double.NaN)));
        details.put(
            schema.parseId(found.id()),
            new Details(found.time(), ImmutableMap.copyOf(found.attributes()), values));
      }
    }
    return details;
  }
}
