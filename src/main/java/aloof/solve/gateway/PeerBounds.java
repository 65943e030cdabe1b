package aloof.solve.gateway;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;

/**
 * Bounds a bank's suspects by each other. Hashing spreads a rare kind of record so thinly that it
 * looks isolated on every node, so all of that kind meet at the gateway. Settling them there spares
 * sending each to most of the bank's nodes.
 */
final class PeerBounds {
  private static final int CELLS = 2;

  /** The suspects as one piece. Their values are already scaled. */
  private record Batch(List<Suspect> suspects) implements Rows {
    @Override
    public String name() {
      return "suspects";
    }

    @Override
    public int count() {
      return suspects.size();
    }

    @Override
    public boolean wide() {
      return true;
    }

    @Override
    public void read(int from, int rows, float[] into) {
      throw new UnsupportedOperationException("the rows are wide");
    }

    @Override
    public void read(int from, int rows, double[] into) {
      for (int r = 0; r < rows; r++) {
        double[] point = suspects.get(from + r).point;
        System.arraycopy(point, 0, into, r * point.length, point.length);
      }
    }

    @Override
    public RecordId id(int row) {
      return suspects.get(row).id;
    }

    @Override
    public int find(RecordId id) {
      return Lists.transform(suspects, suspect -> suspect.id).indexOf(id);
    }
  }

  private PeerBounds() {}

  /** The suspects must be different records. */
  static void bound(List<Suspect> suspects, BankView view) {
    int k = view.k();
    if (suspects.size() <= k) {
      return;
    }
    Index index =
        Index.build(
            Schema.numbered(view.schema().size(), false).scales(),
            List.of(new LiveRows(new Batch(suspects), new BitSet())),
            view.scheduler());
    double[][] found =
        new Search(index, view.scheduler())
            .probe(
                Lists.transform(
                    suspects, suspect -> new Search.Query(suspect.point, Double.POSITIVE_INFINITY)),
                k + 1,
                new Search.Probe(CELLS * Climber.breadth(k), false, false));
    for (int s = 0; s < found.length; s++) {
      suspects.get(s).boundByPeers(found[s], k);
    }
  }
}
