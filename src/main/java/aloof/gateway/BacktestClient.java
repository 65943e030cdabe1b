package aloof.gateway;

import aloof.model.Unavailable;
import aloof.proto.BacktestReply;
import aloof.proto.BacktestRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Failover;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Asks a bank for a backtest. If its gateway is lost, the next one starts again.
 *
 * @param members the addresses of the bank's gateways
 */
public record BacktestClient(Network network, Supplier<List<String>> members, Scheduler scheduler) {
  /** Scores under a schema of one's choice give the values away, so it is no loader's call. */
  static final Method<BacktestRequest, BacktestReply> BACKTEST =
      new Method<>(
          "gateway.Backtest",
          BacktestRequest.getDefaultInstance(),
          BacktestReply.getDefaultInstance(),
          Set.of(Role.BACKUP));

  /** So many of the longest ids fit one message. */
  public static final int MAX_KNOWN = 500_000;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** Blocks until it is done. */
  public BacktestReply run(BacktestRequest.Builder question) {
    BacktestRequest request = question.setKey(scheduler.randomLong()).build();
    BacktestReply reply;
    do {
      long start = scheduler.nanos();
      reply =
          new Failover<>(scheduler, members, Duration.ZERO, RETRY)
              .ask(
                  member -> network.call(member, BACKTEST, request, CALL_TIMEOUT),
                  last -> {
                    if (scheduler.nanos() - start > PATIENCE.toNanos()) {
                      throw new Unavailable(
                          "No gateway can do the backtest. " + last.getMessage(), last);
                    }
                  });
    } while (!reply.getDone());
    return reply;
  }
}
