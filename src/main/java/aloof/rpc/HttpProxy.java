package aloof.rpc;

import com.google.common.net.HostAndPort;
import io.netty.channel.ChannelHandler;
import io.netty.handler.proxy.HttpProxyHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * An HTTP CONNECT proxy, and the login for its Basic authentication if it needs one. A directory
 * locks an account after a few wrong passwords, so a login that was refused is rarely tried again.
 */
public final class HttpProxy {
  private static final System.Logger LOG = System.getLogger("aloof.rpc");
  private static final Pattern REFUSED = Pattern.compile("status: 407\\b");
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(30);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(16);

  /** How long the first try after a pause goes alone. */
  private static final Duration ALONE = Duration.ofSeconds(5);

  public record Login(String user, String password) {
    @Override
    public String toString() {
      return user;
    }
  }

  private final HostAndPort address;
  private final Supplier<Optional<Login>> logins;

  // Guarded by this.
  private Optional<Login> login;
  private String refusal = "";
  private boolean pausing;
  private Duration nextPause = FIRST_PAUSE;
  private long closedUntil = System.nanoTime();

  /** {@code logins} is asked before each try, and must not fail. */
  public HttpProxy(HostAndPort address, Supplier<Optional<Login>> logins) {
    this.address = address;
    this.logins = logins;
    login = logins.get();
  }

  /** Why no try may be made now, if none may. */
  synchronized Optional<String> admit() {
    Optional<Login> current = logins.get();
    if (!current.equals(login)) {
      login = current;
      nextPause = FIRST_PAUSE;
    } else if (System.nanoTime() - closedUntil < 0) {
      return Optional.of(refusal);
    }
    closedUntil = System.nanoTime() + (pausing ? ALONE.toNanos() : 0);
    pausing = false;
    return Optional.empty();
  }

  /** A coordinator has answered through it. */
  synchronized void passed() {
    if (!pausing) {
      nextPause = FIRST_PAUSE;
      closedUntil = System.nanoTime();
    }
  }

  /** Notes how a try has ended. */
  synchronized void ended(String reason) {
    if (login.isEmpty() || pausing || !REFUSED.matcher(reason).find()) {
      return;
    }
    LOG.log(
        System.Logger.Level.ERROR,
        "The proxy %s refused the login of %s with 407. It is tried again in %d s, or when its file changes."
            .formatted(address, login.get(), nextPause.toSeconds()));
    refusal = reason;
    pausing = true;
    closedUntil = System.nanoTime() + nextPause.toNanos();
    if (nextPause.compareTo(LONGEST_PAUSE) < 0) {
      nextPause = nextPause.multipliedBy(2);
    }
  }

  HostAndPort address() {
    return address;
  }

  /** Opens a tunnel through the proxy, at one of its addresses. */
  synchronized ChannelHandler handler(InetSocketAddress at) {
    return login
        .map(own -> new HttpProxyHandler(at, own.user(), own.password()))
        .orElseGet(() -> new HttpProxyHandler(at));
  }
}
