package aloof.web.http;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import aloof.model.Refusal;
import aloof.web.state.Account;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.helidon.common.buffers.DataReader.InsufficientDataAvailableException;
import io.helidon.common.uri.UriQuery;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.ServerRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An admitted request, as its handler reads it. */
public final class Call {
  /** Quotes are optional, and a proxy that compresses may have marked the tag as weak. */
  private static final Pattern ETAG = Pattern.compile("(?:W/)?(\"?)([\\w-]+)\\1");

  private final ServerRequest request;
  private final @Nullable Account account;
  private final Runnable admission;

  /**
   * Refuses a query that the route doesn't declare: a mistyped filter must not match everything.
   * Nor does an empty value mean the default, or an unset variable would turn a dry run into a real
   * one.
   *
   * @param admission throws if the request would no longer be admitted
   */
  Call(Route route, ServerRequest request, @Nullable Account account, Runnable admission) {
    this.admission = admission;
    this.request = request;
    this.account = account;
    for (String name : request.query().names()) {
      if (route.query().stream().noneMatch(parameter -> parameter.name().equals(name))) {
        throw new Refusal("This request has no parameter '" + name + "'.");
      }
      List<String> values = request.query().all(name);
      if (values.size() != 1 || values.getFirst().isEmpty()) {
        throw new Refusal("The parameter '" + name + "' needs exactly one value.");
      }
    }
    for (Route.Parameter parameter : route.query()) {
      if (parameter.required() && text(parameter).isEmpty()) {
        throw new Refusal("The parameter '" + parameter.name() + "' is missing.");
      }
    }
  }

  public Account account() {
    return requireNonNull(account);
  }

  /** What the request says that it is based on. A wildcard would say nothing, and is refused. */
  public Optional<String> ifMatch() {
    return request
        .headers()
        .value(HeaderNames.IF_MATCH)
        .map(
            header -> {
              Matcher etag = ETAG.matcher(header);
              if (!etag.matches()) {
                throw new Refusal("If-Match takes exactly one etag or revision, as it was given.");
              }
              return etag.group(2);
            });
  }

  /** The caller's own secret. */
  public String token() {
    return Dispatcher.token(request);
  }

  /** Call it after a wait: the token may have ended meanwhile, or this copy of the bank closed. */
  public void checkStillAdmitted() {
    admission.run();
  }

  public String address() {
    return request.remotePeer().host();
  }

  public String query() {
    return request.query().rawValue();
  }

  /** The query with dots for one parameter's value, however its name is encoded. */
  public String queryWithout(Route.Parameter secret) {
    return Splitter.on('&')
        .splitToStream(query())
        .map(pair -> UriQuery.create(pair).contains(secret.name()) ? secret.name() + "=..." : pair)
        .collect(joining("&"));
  }

  public String path(String name) {
    return request.path().pathParameters().get(name);
  }

  public Optional<String> text(Route.Parameter parameter) {
    return request.query().first(parameter.name()).asOptional();
  }

  public String id() {
    return text(Route.ID).orElseThrow();
  }

  public Optional<String> choice(Route.Parameter parameter, List<String> choices) {
    Optional<String> text = text(parameter);
    if (text.isPresent() && !choices.contains(text.get())) {
      throw new Refusal(parameter.name() + " must be one of " + String.join(", ", choices) + ".");
    }
    return text;
  }

  public <E extends Enum<E>> Optional<E> choice(Route.Parameter parameter, Class<E> type) {
    List<E> constants = List.of(type.getEnumConstants());
    List<String> words = constants.stream().map(Json::word).toList();
    return choice(parameter, words).map(word -> constants.get(words.indexOf(word)));
  }

  public boolean flag(Route.Parameter parameter) {
    return choice(parameter, List.of("true", "false")).map(Boolean::parseBoolean).orElse(false);
  }

  public int limit() {
    return number(Route.LIMIT, 1, HttpLimits.PAGE_ROWS).orElse(100);
  }

  public int offset() {
    return number(Route.OFFSET, 0, 1_000_000_000).orElse(0);
  }

  public int pageEnd() {
    return offset() + limit();
  }

  /** The part of a list that the offset and the limit ask for. */
  public <T> List<T> page(List<T> all) {
    return all.subList(Math.min(offset(), all.size()), Math.min(pageEnd(), all.size()));
  }

  /** The caller's idempotency key, or a random one. */
  public String key() {
    String key = text(Route.KEY).orElseGet(() -> UUID.randomUUID().toString());
    if (!key.matches("[A-Za-z0-9._-]{1,100}")) {
      throw new Refusal("A key has 1 to 100 letters, digits, dots, dashes and underscores.");
    }
    return key;
  }

  public Optional<Integer> number(Route.Parameter parameter, int least, int most) {
    return longNumber(parameter, least, most).map(Long::intValue);
  }

  /** The number of a run or a snapshot, which has 13 digits after a restore of the ledger. */
  public Optional<Long> serial(Route.Parameter parameter) {
    return longNumber(parameter, 1, Long.MAX_VALUE);
  }

  Optional<Long> longNumber(Route.Parameter parameter, long least, long most) {
    return text(parameter)
        .map(
            text -> {
              Long number = Longs.tryParse(text);
              if (number == null || number < least || number > most) {
                throw new Refusal(
                    "%s must be a whole number from %d to %d."
                        .formatted(parameter.name(), least, most));
              }
              return number;
            });
  }

  /** No body at all reads as an empty object. */
  public <T> T json(Class<T> type) {
    byte[] body = smallBody();
    return Json.read(body.length == 0 ? new byte[] {'{', '}'} : body, type);
  }

  private byte[] smallBody() {
    var bytes = new ByteArrayOutputStream();
    try {
      copyBody(bytes, HttpLimits.JSON_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** A body must state its length, so that one past the limit is refused before a byte is read. */
  public void checkLength(long limit) {
    if (UnreadBodies.chunked(request)) {
      throw new Problem(Status.LENGTH_REQUIRED_411, "A body needs a Content-Length.");
    }
    if (request.headers().contentLength().orElse(0) > limit) {
      throw new Problem(
          Status.REQUEST_ENTITY_TOO_LARGE_413, "The body may have at most " + limit + " bytes.");
    }
  }

  /** Half of a CSV file is still a CSV file, so a body that ends early must be refused here. */
  public void copyBody(OutputStream out, long limit) throws IOException {
    checkLength(limit);
    try {
      if (request.content().hasEntity()) {
        request.content().inputStream().transferTo(out);
      }
    } catch (InsufficientDataAvailableException | UncheckedIOException e) {
      throw new Refusal("The body ended early.");
    }
    // The caller chooses how long a body takes.
    checkStillAdmitted();
  }
}
