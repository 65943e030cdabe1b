package aloof.cli.run;

import aloof.ledger.RunResult;
import aloof.proto.Progress;
import aloof.proto.RunRecord;
import aloof.proto.RungCount;
import java.util.List;
import java.util.function.Consumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows a run's progress: a bar on a terminal, and otherwise only whom a long wait is for. */
final class RunBar implements Consumer<RunRecord>, AutoCloseable {
  private static final double NOTE_EVERY_SECONDS = 30;

  @SuppressWarnings("SystemConsoleNull") // Java 25 gives null again when output is redirected.
  private final boolean terminal = System.console() != null && System.console().isTerminal();

  private @Nullable ProgressBar bar;
  private double notedAt;

  @Override
  public void accept(RunRecord run) {
    Progress progress = run.getTally().getProgress();
    List<String> awaited = run.getWaitingForList();
    if (!terminal) {
      if (RunResult.seconds(run) - notedAt >= NOTE_EVERY_SECONDS && !awaited.isEmpty()) {
        notedAt = RunResult.seconds(run);
        System.err.printf(
            "Run %d is in round %d, waiting for %s.%n",
            run.getQuestion().getRun(), progress.getRound(), String.join(", ", awaited));
      }
      return;
    }
    if (bar == null) {
      bar =
          new ProgressBarBuilder()
              .setTaskName("Run " + run.getQuestion().getRun())
              .setStyle(ProgressBarStyle.ASCII)
              .setUpdateIntervalMillis(250)
              .continuousUpdate()
              .hideEta()
              .clearDisplayOnFinish()
              .build();
    }
    String who = awaited.size() > 2 ? awaited.size() + " banks" : String.join(", ", awaited);
    bar.maxHint(Math.max(1, progress.getRecords()))
        .stepTo(progress.getRungsList().stream().mapToLong(RungCount::getSettled).sum())
        .setExtraMessage("round " + progress.getRound() + (who.isEmpty() ? "" : ", " + who));
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
