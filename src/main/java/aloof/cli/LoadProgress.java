package aloof.cli;

import aloof.ingest.Listener;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.jspecify.annotations.Nullable;

/** Notes on standard error, and a progress bar there if the command runs on a terminal. */
final class LoadProgress implements Listener, AutoCloseable {
  private final @Nullable ProgressBar bar;

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  private LoadProgress(ProgressBarBuilder style) {
    var console = System.console();
    boolean terminal = console != null && console.isTerminal();
    bar = terminal ? style.showSpeed().clearDisplayOnFinish().build() : null;
  }

  static LoadProgress ofBytes(String task, long bytes) {
    return new LoadProgress(
        new ProgressBarBuilder().setTaskName(task).setInitialMax(bytes).setUnit(" MB", 1_000_000));
  }

  /** {@code rows} is -1 if unknown. */
  static LoadProgress ofRows(String task, long rows) {
    return new LoadProgress(
        new ProgressBarBuilder().setTaskName(task).setInitialMax(rows).setUnit(" rows", 1));
  }

  @Override
  public void note(String sentence) {
    // Clears the bar's line, which is drawn again below.
    System.err.println((bar == null ? "" : "\r\033[K") + sentence);
  }

  @Override
  public void progress(long step) {
    if (bar != null) {
      bar.stepBy(step);
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
