package aloof.web.http;

import com.google.common.base.Throwables;
import io.helidon.common.buffers.BufferData;
import io.helidon.common.buffers.DataReader;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.spi.ServerConnection;
import io.helidon.webserver.spi.ServerConnectionSelector;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.CountDownLatch;

/**
 * Tells a handler when its caller has hung up. Only a read shows that, and Helidon gives a request
 * no way to its connection, so this notes each connection on the thread that serves it.
 */
public record Hangups(ServerConnectionSelector http) implements ServerConnectionSelector {
  private static final ThreadLocal<DataReader> READER = new ThreadLocal<>();
  private static final ThreadLocal<Boolean> WATCHED = ThreadLocal.withInitial(() -> false);

  /** Once the body is read. The watch takes over the connection, which must end with the answer. */
  static CountDownLatch watch() {
    DataReader reader = READER.get();
    var hungUp = new CountDownLatch(1);
    WATCHED.set(true);
    Thread.startVirtualThread(
        () -> {
          if (endsBeforeMoreData(reader)) {
            hungUp.countDown();
          }
        });
    return hungUp;
  }

  static boolean isWatched() {
    return WATCHED.get();
  }

  private static boolean endsBeforeMoreData(DataReader reader) {
    while (true) {
      try {
        reader.pullData();
        return false;
      } catch (RuntimeException e) {
        if (!(Throwables.getRootCause(e) instanceof SocketTimeoutException)) {
          return true;
        }
      }
    }
  }

  @Override
  public ServerConnection connection(ConnectionContext context) {
    READER.set(context.dataReader());
    WATCHED.set(false);
    return http.connection(context);
  }

  @Override
  public int bytesToIdentifyConnection() {
    return http.bytesToIdentifyConnection();
  }

  @Override
  public Support supports(BufferData data) {
    return http.supports(data);
  }

  @Override
  public Set<String> supportedApplicationProtocols() {
    return http.supportedApplicationProtocols();
  }
}
