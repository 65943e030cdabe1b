package aloof.cli.load;

import aloof.ingest.table.Listener;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.List;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import org.jspecify.annotations.Nullable;

/** Notes on standard error, and a progress bar there if the command runs on a terminal. */
public final class LoadProgress implements Listener, AutoCloseable {
  private final ProgressBarBuilder style;
  private final boolean terminal;

  /** A running bar would draw over these, so they wait for its end. */
  private final List<String> lateNotes = new ArrayList<>();

  private @Nullable ProgressBar bar;

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  private LoadProgress(String task, long total, String unit, long unitSize) {
    var console = System.console();
    terminal = console != null && console.isTerminal();
    style = new ProgressBarBuilder().setTaskName(task).setInitialMax(total).setUnit(unit, unitSize);
  }

  public static LoadProgress ofBytes(String task, long bytes) {
    return new LoadProgress(task, bytes, " MB", 1_000_000);
  }

  /** {@code rows} is -1 if unknown. */
  public static LoadProgress ofRows(String task, long rows) {
    return new LoadProgress(task, rows, " rows", 1);
  }

  @Override
  public void note(String sentence) {
    if (bar == null) {
      System.err.println(sentence);
    } else {
      lateNotes.add(sentence);
    }
  }

  @Override
  public void progress(long step) {
    if (terminal) {
      if (bar == null) {
        bar = style.showSpeed(new DecimalFormat("#,##0")).build();
      }
      bar.stepBy(step);
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
    lateNotes.forEach(System.err::println);
  }
}
