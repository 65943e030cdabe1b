package aloof.storage.load;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a load in which half of an update would delete a record. An update that changes an id
 * leaves an image from before alone under the old id, and one from after alone under the new. So a
 * version with more lone images from before than from after has lost some of its rows. An image
 * from after whose id was in use has lost its own, and excuses none.
 *
 * <p>If the versions are the rows' own times of change, an image from before has the stored version
 * and deletes nothing. A change of the id would then leave both records, and is refused too.
 */
final class LoneImages implements VersionedLoad.Hearer {
  private final Offers offers;
  private final Schema schema;
  private final IdLookup lookup;

  /** The versions at which an image from before would delete, each with one such id. */
  private final Map<Version, RecordId> deleting = new TreeMap<>();

  private final Multiset<Version> before = HashMultiset.create();
  private final Multiset<Version> after = HashMultiset.create();
  private final Multiset<Version> afterWithNewId = HashMultiset.create();

  /** Those at which the id has a record to lose. */
  private final Set<Version> endingRecords = new HashSet<>();

  /** Whether an image from before is its id's newest row, and has the stored version. */
  private boolean anyAtStoredVersion;

  /** One such id, if that version is of a record which stays. */
  private @Nullable RecordId staying;

  /** The versions of the images from after whose ids have no past, in the bank or in the load. */
  private final Set<Version> ofUnknownIds = new TreeSet<>();

  LoneImages(Offers offers, Schema schema, IdLookup lookup) {
    this.lookup = lookup;
    this.offers = offers;
    this.schema = schema;
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    anyAtStoredVersion |= ruling == Ruling.SAME && offer.operation() == Operation.BEFORE;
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
    if (deleting.isEmpty() && !anyAtStoredVersion) {
      return;
    }
    for (Offers.Share share : offers.shares()) {
      LoneRow.find(
              offers.all(share),
              Operation.BEFORE,
              Operation.AFTER,
              version -> anyAtStoredVersion || deleting.containsKey(version),
              share.partition(),
              lookup)
          .forEach(this::count);
    }
    deleting.forEach(
        (version, id) -> {
          // An export that was loaded first may already hold the new id, and then not the old.
          var excusing = endingRecords.contains(version) ? afterWithNewId : after;
          if (before.count(version) > excusing.count(version)) {
            throw new Refusal(
                "The id %s has an image from before the update of version %s, and the load lacks an image from after it. Load it together with the file that has the rest. If the record is to go, make that row a deletion."
                    .formatted(schema.formatMasked(id), version));
          }
        });
    if (staying != null && !before.containsAll(ofUnknownIds)) {
      throw new Refusal(
          "The id %s has an image from before an update at its stored version, and a new id has one from after alone. If the id was changed, give a --version-column in which both images have the update's version, such as the log's position. Otherwise load this together with the files that have the rest."
              .formatted(schema.formatMasked(staying)));
    }
  }

  private void count(LoneRow lone) {
    Version version = lone.offer().version();
    if (lone.isPaired()) {
      if (lone.first() && lone.newer().isEmpty() && lone.stored().getRecord()) {
        staying = lone.offer().id();
      }
      return;
    }
    if (!lone.first()
        && lone.older().isEmpty()
        && !lone.stored().hasVersion()
        && !lone.stored().getRecord()) {
      ofUnknownIds.add(version);
    }
    (lone.first() ? before : after).add(version);
    if (lone.first() && lone.wouldDelete()) {
      endingRecords.add(version);
    } else if (!lone.first() && !lone.keptItsId()) {
      afterWithNewId.add(version);
    }
  }
}
