package aloof.storage.replica;

import aloof.proto.JudgeRequest;
import aloof.storage.piece.IdDigest;
import aloof.storage.piece.KeySearch;
import aloof.storage.piece.Piece;
import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;

/** Finds some of a versioned load's ids in pieces of any kind. Stamps name them by digests. */
final class OfferedIds {
  private record Digests(KeySearch heads, int[] tails) {}

  private final JudgeRequest request;
  private final int[] rows;
  private final Supplier<KeySearch> keys;
  private final Supplier<Digests> digests;

  /**
   * @param rows those of the request to look for
   * @param salt the bank's, for digests of ids
   */
  OfferedIds(JudgeRequest request, int[] rows, long salt) {
    this.request = request;
    this.rows = rows;
    keys =
        Suppliers.memoize(
            () -> new KeySearch(Arrays.stream(rows).mapToLong(request::getKeys).toArray()));
    digests = Suppliers.memoize(() -> digest(salt));
  }

  private Digests digest(long salt) {
    var maker = new IdDigest.Maker(salt, request.getRules().getScope());
    long[] heads = new long[rows.length];
    int[] tails = new int[rows.length];
    for (int i = 0; i < rows.length; i++) {
      byte[] text = request.getTextsCount() > 0 ? request.getTexts(rows[i]).toByteArray() : null;
      IdDigest id = maker.of(request.getKeys(rows[i]), text);
      heads[i] = id.head();
      tails[i] = id.tail();
    }
    return new Digests(new KeySearch(heads), tails);
  }

  /** Tells of each match, by its row in the request and its row in the piece. */
  void in(Piece piece, KeySearch.Hits hits) {
    KeySearch search = piece.stamps() ? digests.get().heads() : keys.get();
    search.in(
        piece,
        (index, row) -> {
          if (isSameId(index, piece, row)) {
            hits.found(rows[index], row);
          }
        });
  }

  private boolean isSameId(int index, Piece piece, int row) {
    return piece.stamps()
        ? piece.stamp(row).id().tail() == digests.get().tails()[index]
        : request.getTextsCount() == 0
            || piece.id(row).bytes().equals(request.getTexts(rows[index]));
  }
}
