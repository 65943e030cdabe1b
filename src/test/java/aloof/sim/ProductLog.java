package aloof.sim;

import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Turns what the product logs inside a simulation into notes. The product catches and logs its own
 * bugs in order to stay up, so an error with an unexpected exception fails the simulation.
 */
final class ProductLog extends Handler implements AutoCloseable {
  private static final Logger PRODUCT = Logger.getLogger("aloof");
  private static final ThreadLocal<Simulation> CURRENT = new ThreadLocal<>();
  private static final ProductLog HANDLER = new ProductLog();

  static {
    PRODUCT.addHandler(HANDLER);
    PRODUCT.setUseParentHandlers(false);
  }

  /** Applies to this thread until the result is closed. */
  static ProductLog sendTo(Simulation sim) {
    CURRENT.set(sim);
    return HANDLER;
  }

  @Override
  public void publish(LogRecord line) {
    Simulation sim = CURRENT.get();
    if (sim == null) {
      PRODUCT.getParent().log(line);
      return;
    }
    String text = (sim.task == null ? "" : sim.task.process.name() + ": ") + line.getMessage();
    if (line.getLevel().intValue() >= Level.WARNING.intValue()) {
      sim.note(text);
    } else {
      sim.trace(text);
    }
    if (line.getThrown() != null) {
      sim.vet(text, line.getThrown());
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {
    CURRENT.remove();
  }
}
