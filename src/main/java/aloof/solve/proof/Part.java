package aloof.solve.proof;

import com.google.common.collect.ImmutableList;

/**
 * One record's part in a proof.
 *
 * @param handle names the proof, or for a hint the kind of question
 * @param print see {@link Prints}
 * @param value a squared radius, a {@linkplain Rings#label label} or a hint, as bits
 */
record Part(long handle, Role role, PieceId piece, int row, long print, long value) {
  /** Files hold places in this order. */
  enum Role {
    /** Of a lone record's proof. */
    WITNESS,
    /** A witness of a tight group's proof, which bounds it in turn. */
    MEMBER,
    /** The record that the proof was made for. */
    CENTER,
    /** A record of another bank, for which that one is a witness. */
    CITER,
    /** A record that no proof could settle. */
    HINT,
    /** A lone candidate has one of these for each radius of its proof. */
    RING,
    /** Like a member, but the proof bounds it only while the record at the center lives. */
    TWIN;

    static final ImmutableList<Role> ALL = ImmutableList.copyOf(values());

    boolean isWitness() {
      return this == WITNESS || isInGroup();
    }

    boolean isInGroup() {
      return this == MEMBER || this == TWIN;
    }
  }

  /** Names a piece's scaled values, which depend on the digest of the schema. */
  record PieceId(String schema, String name) {}
}
