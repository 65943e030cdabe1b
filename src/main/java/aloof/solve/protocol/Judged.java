package aloof.solve.protocol;

import aloof.kernel.FilteredPoints;
import java.util.stream.DoubleStream;

/** The verdicts that a gateway has seen with their candidates, numbered in the order of arrival. */
public interface Judged {
  /** The first number that it still has, and the end of the numbers. */
  int first();

  int size();

  /** How many candidates have a verdict, also before the first. */
  int judged();

  /** How many of those are the bank's own. */
  int own();

  /** The verdicts of all that have one. */
  DoubleStream bounds();

  /** Each verdict's candidate, from {@link #first} on. */
  FilteredPoints points();

  double bound(int verdict);

  boolean isOwn(int verdict);

  /** Whether its candidate counts as one more neighbor of the bank's records. */
  boolean isNeighbor(int verdict);

  /** The triangle bound that it gives a point at this squared distance from its candidate. */
  double triangle(int verdict, double[] point, double square);
}
