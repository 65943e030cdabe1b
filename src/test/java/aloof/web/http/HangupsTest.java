package aloof.web.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.model.Unavailable;
import aloof.proto.RequestArrival;
import aloof.testing.Eventually;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http1.Http1Config;
import io.helidon.webserver.http1.Http1ConnectionSelector;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HangupsTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();

  private record Nothing() {}

  private static boolean refuses(Runnable wanted) {
    try {
      wanted.run();
      return false;
    } catch (Unavailable e) {
      return true;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{}"})
  void aCallerIsWatchedWhetherOrNotSheSendsABodyThatNobodyNeeds(String body) throws Exception {
    Route route =
        Route.of("POST /undo", "Reads no body.").answers(Nothing.class, _ -> new Nothing());
    var watch = new CompletableFuture<Runnable>();
    var done = new CompletableFuture<Boolean>();
    Handler waits =
        (request, response) -> {
          var arrival = new Arrival(1, RequestArrival.getDefaultInstance(), 0, 0);
          watch.complete(new Call(route, request, null, arrival, () -> {}).whileWanted());
          done.join();
          response.send();
        };
    var http = Http1ConnectionSelector.builder().config(Http1Config.create()).build();
    WebServer server =
        WebServer.builder()
            .host(HOST.getHostAddress())
            .useNio(false)
            .shutdownHook(false)
            .routing(routing -> routing.addFilter(new UnreadBodies()).post("/undo", waits))
            .addConnectionSelector(new Hangups(http))
            .build()
            .start();
    try (var socket = new Socket(HOST, server.port())) {
      String head = "POST /undo HTTP/1.1\r\nHost: a\r\nContent-Length: " + body.length();
      socket.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
      Runnable wanted = watch.get(2, TimeUnit.MINUTES);
      wanted.run();
      socket.shutdownOutput();
      Eventually.holds("the hang-up is noticed", () -> refuses(wanted));
    } finally {
      done.complete(true);
      server.stop();
    }
  }
}
