package aloof.web.run;

import static aloof.web.state.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.proto.RunRecord;
import aloof.web.audit.AccessRecorder;
import aloof.web.http.Call;
import aloof.web.http.KeptReplies;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import java.time.Duration;
import java.util.List;

/** Results in the contract's form. A committed one is encoded once, however many people read it. */
public final class ResultApi {
  private final Gateway gateway;
  private final RunFinder runs;
  private final AccessRecorder recorder;
  private final KeptReplies<Long> committed = new KeptReplies<>(Duration.ofDays(1));

  public ResultApi(Gateway gateway, RunFinder runs, AccessRecorder recorder) {
    this.gateway = gateway;
    this.runs = runs;
    this.recorder = recorder;
  }

  public List<Route> routes() {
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
    recorder.viewed(call.account(), call.address(), RunFinder.id(run));
    return committed.get(
        RunFinder.id(run), () -> RunJson.of(gateway.result(RunFinder.id(run)).orElseThrow()));
  }
}
