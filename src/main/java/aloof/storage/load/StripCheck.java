package aloof.storage.load;

import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.proto.StoredId;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Version;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A dry run's check for what a load {@link Lacks}. In a real load the nodes make it on the pieces,
 * and here there are none, so the rows' ids are looked up. For one thread.
 */
public final class StripCheck implements VersionedLoad.Hearer {
  private static final Version NO_VERSION = Version.of(0);

  private record Row(IdLookup.Id id, Set<String> attributes) {}

  private final Schema schema;
  private final int partitions;
  private final IdLookup lookup;
  private final boolean lacksTime;
  private final ListMultimap<Integer, Row> rows = ArrayListMultimap.create();
  private final Set<String> lostAttributes = new HashSet<>();
  private boolean replacesTimed;

  StripCheck(Schema schema, boolean lacksTime, int partitions, IdLookup lookup) {
    this.schema = schema;
    this.lacksTime = lacksTime;
    this.partitions = partitions;
    this.lookup = lookup;
  }

  /** Rows without versions. */
  public void add(Batch batch) {
    for (int row = 0; row < batch.rows(); row++) {
      byte[] text = batch.textIds() == null ? null : batch.textIds()[row];
      long key = text != null ? IdKeys.of(text) : Objects.requireNonNull(batch.ids())[row];
      add(key, text, batch.attributes(row));
    }
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    if (ruling == Ruling.TAKE && !offer.deletes()) {
      add(offer.key(), offer.text(), offer.attributes());
    }
  }

  private void add(long key, byte @Nullable [] text, byte[] attributes) {
    Set<String> has = Set.copyOf(Attributes.decode(schema.attributes(), attributes).keySet());
    if (lacksTime || has.size() < schema.attributes().size()) {
      rows.put(
          IdKeys.partition(key, partitions), new Row(new IdLookup.Id(key, text, NO_VERSION), has));
    }
    if (rows.size() == VersionedLoad.REQUEST_ROWS) {
      lookUp();
    }
  }

  private void lookUp() {
    for (int partition : rows.keySet()) {
      List<Row> asked = rows.get(partition);
      List<StoredId> stored = lookup.ask(partition, Lists.transform(asked, Row::id));
      for (int at = 0; at < asked.size(); at++) {
        replacesTimed |= stored.get(at).getTimed();
        stored.get(at).getAttributesList().stream()
            .map(schema.attributes()::get)
            .filter(Predicate.not(asked.get(at).attributes()::contains))
            .forEach(lostAttributes::add);
      }
    }
    rows.clear();
  }

  /** Once all rows are added. */
  public void refuseStripping(Lacks lacks) {
    if (!lacks.equals(Lacks.NOTHING)) {
      lookUp();
    }
    lacks.refuse(
        () -> replacesTimed, () -> lacks.attributes().stream().anyMatch(lostAttributes::contains));
  }
}
