package aloof.storage.load;

import aloof.model.Schema;
import aloof.proto.CatalogHead;
import aloof.proto.VersionRules;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdDigest;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.IdVersions;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.Stamp;
import java.util.ArrayList;
import java.util.List;

/** Turns rulings, which come partition by partition, into a load's rows, tombstones and stamps. */
final class Winners implements VersionedLoad.Hearer {
  private static final int BATCH_ROWS = 256;

  private final Load load;
  private final Schema schema;
  private final int feed;
  private final boolean idsAreVersions;
  private final int partitions;
  private final IdDigest.Maker digests;
  private final List<Offer> rows = new ArrayList<>();
  private final double[] values;
  private PieceBuilder tombstones;
  private PieceBuilder stamps;
  private int partition;
  private long taken;

  Winners(Load load, VersionRules rules, CatalogHead head) {
    this.load = load;
    schema = load.schema();
    feed = rules.getFeed();
    idsAreVersions = rules.getIdsAreVersions();
    partitions = head.getLayout().getPartitions();
    digests = new IdDigest.Maker(head.getIdSalt(), rules.getScope());
    values = new double[BATCH_ROWS * schema.size()];
    tombstones = new PieceBuilder(schema, true);
    stamps = new PieceBuilder(schema, true);
  }

  @Override
  public void hear(Offer offer, Ruling ruling) {
    if (!ruling.stamps()) {
      return;
    }
    int home = IdKeys.partition(offer.key(), partitions);
    if (home != partition || stamps.full() || tombstones.full()) {
      end();
      partition = home;
    }
    IdDigest id = digests.of(offer.key(), offer.text());
    var stamp = new Stamp(id, offer.version(), offer.content(), feed);
    boolean namesId = idsAreVersions || IdVersions.copiesId(offer.version(), schema, offer.id());
    stamps.addStamp(namesId ? stamp.withoutVersion() : stamp, false);
    if (ruling == Ruling.TAKE) {
      take(offer);
    }
  }

  private void take(Offer offer) {
    taken++;
    if (offer.deletes()) {
      tombstones.addId(offer.key(), offer.text(), Batch.NO_TIME);
    } else {
      rows.add(offer);
    }
    if (rows.size() == BATCH_ROWS) {
      addRows();
    }
  }

  private void addRows() {
    for (int row = 0; row < rows.size(); row++) {
      rows.get(row).readValues(values, row * schema.size(), schema.size());
    }
    load.add(
        new Batch(
            rows.size(),
            rows.stream().mapToLong(Offer::key).toArray(),
            schema.textIds() ? rows.stream().map(Offer::text).toArray(byte[][]::new) : null,
            null,
            values,
            rows.stream().mapToLong(Offer::time).toArray(),
            null,
            null,
            rows.stream().map(Offer::attributes).toArray(byte[][]::new)));
    rows.clear();
  }

  @Override
  public void end() {
    addRows();
    tombstones = addPiece(tombstones);
    stamps = addPiece(stamps);
  }

  /** Returns an empty one. */
  private PieceBuilder addPiece(PieceBuilder piece) {
    if (piece.rows() > 0) {
      load.add(new RowRouter.Draft(partition, piece));
    }
    return new PieceBuilder(schema, true);
  }

  long taken() {
    return taken;
  }
}
