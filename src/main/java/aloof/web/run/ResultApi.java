package aloof.web.run;

import static aloof.web.state.StaffRole.ANALYST;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.ledger.RunResult;
import aloof.model.Entry;
import aloof.model.Pseudonyms;
import aloof.proto.RunRecord;
import aloof.web.audit.AccessRecorder;
import aloof.web.http.Call;
import aloof.web.http.KeptReplies;
import aloof.web.http.Problem;
import aloof.web.http.Reply;
import aloof.web.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Results in the contract's form. A list is encoded once, however many people read it. */
public final class ResultApi {
  private record Key(long run, List<String> absent, Pseudonyms pseudonyms, String lacks) {}

  private final Gateway gateway;
  private final RunFinder runs;
  private final AccessRecorder recorder;
  private final KeptReplies<Key> lists = new KeptReplies<>(Duration.ofDays(1));

  public ResultApi(Gateway gateway, RunFinder runs, AccessRecorder recorder) {
    this.gateway = gateway;
    this.runs = runs;
    this.recorder = recorder;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/results/latest", "Gives the latest list and its run.", ANALYST)
            .replies(Run.class, call -> result(call, runs.named("latest"))),
        Route.of("GET /v1/results/{run}", "Gives a run, with its list if it has one.", ANALYST)
            .replies(Run.class, call -> result(call, runs.named(call))),
        Route.of("GET /v1/results/{run}/own", "Gives a run with this bank's own list.", ANALYST)
            .answers(Run.class, this::own));
  }

  private Run own(Call call) {
    RunRecord run = runs.listed(call.path("run"));
    List<Entry> list =
        gateway
            .ownLists()
            .find(run)
            .orElseThrow(() -> Problem.notFound(gateway.ownLists().whyMissing(run)));
    recorder.viewed(call.account(), call.address(), RunFinder.id(run));
    return RunJson.of(
        new RunResult(
            runs.withAbsent(run),
            gateway.atHome(list),
            gateway.schema().textIds(),
            Set.copyOf(gateway.ownLists().latePlaces(run))));
  }

  private Reply result(Call call, RunRecord run) {
    if (!RunResult.hasList(run)) {
      return Reply.json(runs.summary(run));
    }
    recorder.viewed(call.account(), call.address(), RunFinder.id(run));
    RunRecord shown = runs.withAbsent(run);
    String lacks = runs.lostIds(List.of(run));
    return lists.get(
        new Key(
            RunFinder.id(run),
            List.copyOf(shown.getAbsentList()),
            gateway.schema().pseudonyms(),
            lacks),
        () ->
            RunJson.of(
                new RunResult(shown, gateway.atHome(gateway.list(run)), gateway.schema().textIds()),
                lacks));
  }
}
