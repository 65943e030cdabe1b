package aloof.web;

import static aloof.web.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.proto.RunRecord;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;

/** Results in the contract's form. A committed one is encoded once, however many people read it. */
final class ResultApi {
  /** Room for a list of the largest size, and for hundreds of the usual one. */
  private static final long CACHE_BYTES = 24 << 20;

  private final Runs runs;
  private final AccessRecorder recorder;
  private final LoadingCache<Long, Reply> committed;

  ResultApi(Gateway gateway, Runs runs, AccessRecorder recorder) {
    this.runs = runs;
    this.recorder = recorder;
    committed =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHE_BYTES)
            .weigher((Long _, Reply reply) -> reply.body().length)
            .build(
                CacheLoader.from(
                    run -> Reply.json(RunJson.of(gateway.result(run).orElseThrow())).compressed()));
  }

  List<Route> routes() {
    return List.of(
        Route.of("GET /v1/results/latest", "Gives the latest list and its run.", ANALYST)
            .replies(Run.class, call -> result(call, runs.named("latest"))),
        Route.of("GET /v1/results/{run}", "Gives a run, with its list if committed.", ANALYST)
            .replies(Run.class, call -> result(call, runs.named(call))));
  }

  private Reply result(Call call, RunRecord run) {
    if (run.getStatus() != RunRecord.Status.COMMITTED) {
      return Reply.json(runs.summary(run));
    }
    recorder.viewed(call.account(), call.address(), Runs.id(run));
    return committed.getUnchecked(Runs.id(run));
  }
}
