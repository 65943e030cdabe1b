package aloof.web;

import static aloof.web.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.List;

/** Results in the contract's form. A committed one is encoded once, however many people read it. */
final class ResultApi {
  private final Gateway gateway;
  private final Runs runs;
  private final AccessRecorder recorder;
  private final KeptReplies<Long> committed = new KeptReplies<>(Duration.ofDays(1));

  ResultApi(Gateway gateway, Runs runs, AccessRecorder recorder) {
    this.gateway = gateway;
    this.runs = runs;
    this.recorder = recorder;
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
    return committed.get(
        Runs.id(run), () -> RunJson.of(gateway.result(Runs.id(run)).orElseThrow()));
  }
}
