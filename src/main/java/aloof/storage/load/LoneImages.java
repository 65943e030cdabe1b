package aloof.storage.load;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Refuses a load in which half of an update would delete a record. An update that changes an id
 * leaves an image from before alone under the old id, and one from after alone under the new. So a
 * version with more lone images from before than from after has lost some of its rows.
 */
final class LoneImages implements VersionedLoad.Hearer {
  private final Offers offers;
  private final Schema schema;

  /** The versions at which an image from before would delete, each with one such id. */
  private final Map<Version, RecordId> deleting = new TreeMap<>();

  private final Multiset<Version> before = HashMultiset.create();
  private final Multiset<Version> after = HashMultiset.create();

  LoneImages(Offers offers, Schema schema) {
    this.offers = offers;
    this.schema = schema;
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    if (ruling != Ruling.TAKE || offer.content() != Stamp.BEFORE) {
      return;
    }
    if (offers.anyUnreadable()) {
      throw new Refusal(
          "The id %s has an image from before an update, or a deletion, at version %s, and a bad row without a readable id or version may be the rest of that update. Mend such rows in the source."
              .formatted(schema.formatMasked(offer.id()), offer.version()));
    }
    if (offer.operation() == Operation.BEFORE) {
      deleting.putIfAbsent(offer.version(), offer.id());
    }
  }

  @Override
  public void end() {
    if (deleting.isEmpty()) {
      return;
    }
    offers.shares().forEach(share -> count(offers.all(share)));
    deleting.forEach(
        (version, id) -> {
          if (before.count(version) > after.count(version)) {
            throw new Refusal(
                "The id %s has an image from before the update of version %s, and the load lacks an image from after it. Load it together with the file that has the rest. If the record is to go, make that row a deletion."
                    .formatted(schema.formatMasked(id), version));
          }
        });
  }

  private void count(List<Offer> sorted) {
    Set<Operation> seen = EnumSet.noneOf(Operation.class);
    for (int at = 0; at < sorted.size(); at++) {
      Offer offer = sorted.get(at);
      seen.add(offer.operation());
      if (at + 1 < sorted.size() && offer.sameIdAndVersion(sorted.get(at + 1))) {
        continue;
      }
      if (seen.size() == 1 && deleting.containsKey(offer.version())) {
        if (offer.operation() == Operation.BEFORE) {
          before.add(offer.version());
        } else if (offer.operation() == Operation.AFTER) {
          after.add(offer.version());
        }
      }
      seen.clear();
    }
  }
}
