package aloof.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A TCP relay on loopback that counts bytes and can slow or lose them in either direction. */
public final class Relay implements AutoCloseable {
  /** One direction of all relayed connections. */
  public static final class Direction {
    public final AtomicLong bytes = new AtomicLong();
    public volatile boolean lost;
    public volatile long bytesPerSecond = Long.MAX_VALUE;
  }

  public final Direction toTarget = new Direction();
  public final Direction fromTarget = new Direction();
  private final ServerSocket listener;

  public Relay(int targetPort) throws IOException {
    listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket caller = listener.accept();
              Socket target = new Socket(listener.getInetAddress(), targetPort);
              Thread.startVirtualThread(() -> copy(caller, target, toTarget));
              Thread.startVirtualThread(() -> copy(target, caller, fromTarget));
            }
          } catch (IOException e) {
            if (!listener.isClosed()) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }

  public String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static void copy(Socket from, Socket to, Direction direction) {
    byte[] buffer = new byte[1 << 13];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (!direction.lost) {
          direction.bytes.addAndGet(count);
          to.getOutputStream().write(buffer, 0, count);
          LockSupport.parkNanos(count * 1_000_000_000L / direction.bytesPerSecond);
        }
      }
      if (!direction.lost) {
        to.close();
      }
    } catch (IOException _) {
      // One end has gone, which is how relayed connections end.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
