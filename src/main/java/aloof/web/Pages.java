package aloof.web;

import aloof.web.http.Reply;
import com.google.common.base.Suppliers;
import com.google.common.io.Files;
import com.google.common.io.Resources;
import io.helidon.http.Status;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.HttpRouting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What needs no login: the page's files, which hold no data, and the API's description. */
final class Pages {
  /** What src/main/page/build.xml makes, beside index.html. */
  private static final List<String> FILES = List.of("main.js", "main.css", "icon.svg");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private Pages() {}

  static void mount(Supplier<Object> openApi, HttpRouting.Builder routing) {
    serve(routing, "/openapi.json", () -> Reply.json(openApi.get()));
    serve(routing, "/", () -> file("page/index.html"));
    FILES.forEach(name -> serve(routing, "/" + name, () -> file("page/" + name)));
    routing.any(
        (request, response) ->
            Reply.error(Status.NOT_FOUND_404, "There is no such page.").send(request, response));
  }

  /** Each reply is made when it is first asked for, so a member that nobody visits pays nothing. */
  private static void serve(HttpRouting.Builder routing, String path, Supplier<Reply> content) {
    Supplier<Reply> kept = Suppliers.memoize(() -> content.get().compressed());
    Handler handler = (request, response) -> kept.get().send(request, response);
    routing.get(path, handler).head(path, handler);
  }

  private static Reply file(String name) {
    return Reply.of(TYPES.getOrDefault(Files.getFileExtension(name), "text/plain"), resource(name));
  }

  private static byte[] resource(String name) {
    try {
      return Resources.toByteArray(Resources.getResource(Pages.class, name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
