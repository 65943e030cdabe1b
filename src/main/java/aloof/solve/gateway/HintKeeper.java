package aloof.solve.gateway;

import aloof.proto.Hint;
import aloof.proto.Hints;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a bank's hints from one run to the next like one, on a few of its nodes' disks, so that a
 * restart or a new gateway loses none. Hints name only records that are in the disclosure log.
 */
final class HintKeeper {
  /** They only save time, so they aren't worth a long wait. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final BankView view;
  private final Question question;

  HintKeeper(BankView view, Question question) {
    this.view = view;
    this.question = question;
  }

  /**
   * Like questions have the same kind. A window's hints name the records that it shares with the
   * last.
   */
  private String kind() {
    return "%d %d %s %s"
        .formatted(
            question.getTop(),
            question.getNeighbors(),
            question.hasWindow() ? days(question.getWindow()) : "false",
            view.schema().digest());
  }

  /** Rounded, for a change of the clocks. A week's run would pay for a day's hints in vain. */
  private static String days(TimeWindow window) {
    double millis = (double) window.getUntil() - window.getSince();
    return window.hasSince() && window.hasUntil()
        ? Long.toString(Math.round(millis / Duration.ofDays(1).toMillis()))
        : "true";
  }

  private Stream<CompletableFuture<ShardReply>> call(ShardRequest.Builder step) {
    ShardRequest request = step.build();
    return view.machines().holders(0).stream()
        .limit(Machines.COPIES)
        .filter(view.machines()::isUp)
        .map(node -> view.machines().call(node, request));
  }

  /** Never blocks. A run that is set aside keeps none: the night would spend its cap on them. */
  void keep(List<Hint> hints) {
    if (question.getAside()) {
      return;
    }
    var _ =
        call(ShardRequest.newBuilder()
                .setKeep(Hints.newBuilder().setKind(kind()).addAllHints(hints)))
            .toList();
  }

  /** The most useful first, or none. */
  List<Hint> recall() {
    for (var calls = call(ShardRequest.newBuilder().setRecall(kind())).iterator();
        calls.hasNext(); ) {
      CompletableFuture<ShardReply> reply =
          calls.next().exceptionally(_ -> ShardReply.getDefaultInstance());
      if (view.scheduler().await(reply, PATIENCE)
          && reply.resultNow().getHints().getHintsCount() > 0) {
        return reply.resultNow().getHints().getHintsList();
      }
    }
    return List.of();
  }
}
