package aloof.testing;

import aloof.model.Unavailable;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The network of a process that is held up in its first call, which fails a second later. */
public final class SlowStart implements Network {
  private final Network direct;
  private final Scheduler scheduler;
  private final Duration stall;
  private boolean started;

  public SlowStart(Network direct, Scheduler scheduler, Duration stall) {
    this.direct = direct;
    this.scheduler = scheduler;
    this.stall = stall;
  }

  @Override
  public long stalledNanos() {
    return started ? stall.toNanos() : 0;
  }

  @Override
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    if (started) {
      return direct.call(address, method, request, timeout);
    }
    scheduler.sleep(stall.plusSeconds(1));
    started = true;
    return CompletableFuture.failedFuture(new Unavailable("The handshake timed out."));
  }
}
