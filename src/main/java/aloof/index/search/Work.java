package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

/**
 * What the steps of a search count toward {@link Search#work}. Sifting one row for one query is 1.
 */
final class Work {
  /** One distance in float32, to a row or a center. */
  static final int DISTANCE = 2;

  /** The same for a block that is decoded for this one query. */
  static final int LONE_BLOCK = 6 * WIDTH;

  /** One query's partial distances to a block. */
  static final int SCREENED_BLOCK = WIDTH * 3 / 4;

  /** Measuring a center for one probe, and picking the nearest. */
  static final int RANKED = 4;

  /** Finding the cells beside a point. */
  static final long DESCENT = 10_000;

  /** Fetching a block from memory, and checking it. */
  static final int FETCH = 30 * WIDTH;

  /** Centering a query on a cell. */
  static final int VISIT = 24;

  /** Filling a query's tables for the fringe. */
  static final int TABLES = 2000;

  /** A query's sums over a head's boxes, as far as they rule any out. */
  static final int HEAD = 80;

  /** One stage of a query's sums over a tile. */
  static final int STAGE = 10;

  /** Keeping a row among a query's nearest. */
  static final int OFFER = 100;

  /** Reading a record's stored values from memory, and measuring them. */
  static final int READ = 3000;

  private Work() {}
}
