package aloof.history;

import java.util.Random;
import java.util.function.BooleanSupplier;

/** A user of the cluster, with a thread of its own. */
interface Client {
  /** Does one thing and records it. Retries end when {@code going} turns false. */
  void step(Random random, BooleanSupplier going) throws Exception;
}
