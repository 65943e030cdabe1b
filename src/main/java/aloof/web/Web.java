package aloof.web;

import aloof.gateway.Gateway;
import aloof.storage.catalog.Bank;
import aloof.storage.load.BankClient;
import aloof.task.Scheduler;
import aloof.web.audit.AccessLogApi;
import aloof.web.audit.AccessRecorder;
import aloof.web.audit.PrivacyApi;
import aloof.web.http.Authenticator;
import aloof.web.http.Dispatcher;
import aloof.web.http.HttpsServer;
import aloof.web.http.OpenApi;
import aloof.web.http.Route;
import aloof.web.http.UnreadBodies;
import aloof.web.http.WebConfig;
import aloof.web.load.FeedApi;
import aloof.web.load.LoadApi;
import aloof.web.load.RecordApi;
import aloof.web.load.Uploads;
import aloof.web.review.CaseApi;
import aloof.web.review.Explanations;
import aloof.web.review.ListedRecords;
import aloof.web.review.ListingApi;
import aloof.web.review.OutcomeApi;
import aloof.web.review.PresenceApi;
import aloof.web.review.ReviewApi;
import aloof.web.review.Reviews;
import aloof.web.review.SearchApi;
import aloof.web.review.Searches;
import aloof.web.review.VerdictApi;
import aloof.web.run.Gateways;
import aloof.web.run.ResultApi;
import aloof.web.run.RunApi;
import aloof.web.run.RunFinder;
import aloof.web.run.ScoreApi;
import aloof.web.run.StatusApi;
import aloof.web.signin.LoginApi;
import aloof.web.signin.OpenIdProvider;
import aloof.web.signin.TokenApi;
import aloof.web.state.WebState;
import io.helidon.webserver.http.HttpRouting;
import java.util.List;
import java.util.stream.Stream;

/** A member's HTTPS server: the API and the pages, answered from its own bank's state. */
public final class Web {
  private final HttpRouting.Builder routing;
  private final WebConfig config;

  private Web(WebConfig config, HttpRouting.Builder routing) {
    this.config = config;
    this.routing = routing;
  }

  /** Loads the HTTP and JSON classes, which takes about a second: call it once the node is up. */
  public static Web create(
      WebConfig config,
      WebState state,
      Gateway gateway,
      Bank bank,
      BankClient client,
      Gateways gateways,
      Scheduler scheduler) {
    Authenticator authenticator = new Authenticator(state, gateway.tokens()::requireOpen);
    RunFinder runs = new RunFinder(gateway, state.freshness, scheduler);
    Reviews reviews =
        new Reviews(
            gateway,
            runs,
            state.verdicts,
            new Explanations(gateway::explain, scheduler),
            new ListedRecords(client, scheduler));
    OpenIdProvider provider =
        config.oidc().map(oidc -> new OpenIdProvider(oidc, config.paths())).orElse(null);
    AccessRecorder recorder = AccessRecorder.start(state::record, config.spool(), scheduler);
    ReviewApi lists = new ReviewApi(gateway, runs, reviews, recorder);
    List<Route> routes =
        Stream.of(
                new LoginApi(gateway.bank(), state, authenticator, provider).routes(),
                new TokenApi(state, gateway.confirmer()).routes(),
                new AccessLogApi(state).routes(),
                new StatusApi(gateway, bank, runs, gateways, scheduler).routes(),
                new RunApi(gateway, runs).routes(),
                new ResultApi(gateway, runs, recorder).routes(),
                lists.routes(),
                new CaseApi(lists, reviews, state, scheduler).routes(),
                new OutcomeApi(runs, reviews, state.verdicts).routes(),
                new ListingApi(gateway, reviews).routes(),
                new SearchApi(new Searches(client, state, scheduler)).routes(),
                new PresenceApi(gateway, gateways).routes(),
                new VerdictApi(gateway, state, scheduler).routes(),
                new LoadApi(
                        bank,
                        state.freshness,
                        new Uploads(config),
                        gateway.confirmer(),
                        gateway.feed(),
                        scheduler)
                    .routes(),
                new FeedApi(gateway.feed()).routes(),
                new RecordApi(client, gateway.confirmer()).routes(),
                new ScoreApi(gateway, client, runs, scheduler).routes(),
                new PrivacyApi(gateway, state.freshness).routes())
            .flatMap(List::stream)
            .toList();
    HttpRouting.Builder routing = HttpRouting.builder().addFilter(new UnreadBodies());
    new Dispatcher(authenticator, gateway::closed).mount(routes, routing);
    Pages.mount(() -> OpenApi.describe(routes), routing);
    return new Web(config, routing);
  }

  /** Opens its port. After a failure it may be called again. */
  public HttpsServer listen() {
    return new HttpsServer(
        config.host(), config.port(), config.certificate(), config.key(), routing.copy());
  }
}
