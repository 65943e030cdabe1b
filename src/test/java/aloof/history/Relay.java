package aloof.history;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Carries the TCP connections that one process opens to one loopback port, and counts their bytes.
 * A direction that is cut holds its bytes and its close until it is mended, as TCP would.
 */
final class Relay implements AutoCloseable {
  private static final long POLL_MILLIS = 20;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong received = new AtomicLong();
  private final int port;
  private final BooleanSupplier outwardCut;
  private final BooleanSupplier returnCut;

  Relay(String target, BooleanSupplier outwardCut, BooleanSupplier returnCut) throws IOException {
    this.port = HostAndPort.fromString(target).getPort();
    this.outwardCut = outwardCut;
    this.returnCut = returnCut;
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return server.getInetAddress().getHostAddress() + ":" + server.getLocalPort();
  }

  /** Bytes from the process that dials. */
  long sent() {
    return sent.get();
  }

  long received() {
    return received.get();
  }

  /** Breaks the open connections, dropping whatever they hold. */
  void reset() {
    sockets.forEach(this::drop);
  }

  @Override
  public void close() throws IOException {
    server.close();
    reset();
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = server.accept();
        Thread.startVirtualThread(() -> connect(caller));
      }
    } catch (IOException _) {
      // The relay was closed.
    }
  }

  private void connect(Socket caller) {
    sockets.add(caller);
    try {
      awaitMended(outwardCut, caller);
      Socket callee = new Socket(server.getInetAddress(), port);
      sockets.add(callee);
      Thread.startVirtualThread(() -> pump(callee, caller, received, returnCut));
      pump(caller, callee, sent, outwardCut);
    } catch (IOException _) {
      drop(caller);
    }
  }

  private void pump(Socket from, Socket to, AtomicLong count, BooleanSupplier cut) {
    byte[] buffer = new byte[1 << 15];
    try {
      to.setTcpNoDelay(true);
      for (int n; (n = from.getInputStream().read(buffer)) > 0; ) {
        count.addAndGet(n);
        awaitMended(cut, from);
        to.getOutputStream().write(buffer, 0, n);
      }
    } catch (IOException _) {
      // One end has gone, which the other learns below.
    }
    awaitMended(cut, from);
    drop(from);
    drop(to);
  }

  private static void awaitMended(BooleanSupplier cut, Socket socket) {
    while (cut.getAsBoolean() && !socket.isClosed()) {
      Waits.sleep(POLL_MILLIS);
    }
  }

  private void drop(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException _) {
      // It is of no further use either way.
    }
  }
}
