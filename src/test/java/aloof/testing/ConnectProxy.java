package aloof.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An HTTP CONNECT proxy on loopback, as strict as a bank's: it wants a login, knows only the given
 * targets, which are loopback ports, and drops a handshake that doesn't name the target's host.
 */
public final class ConnectProxy implements AutoCloseable {
  public static final String USER = "bank";
  public static final String PASSWORD = "pass:word";

  /** The targets of the tunnels that it has opened. */
  public final List<String> tunnels = new CopyOnWriteArrayList<>();

  public final AtomicInteger refusedLogins = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Map<String, Integer> ports;

  public ConnectProxy(Map<String, Integer> ports) throws IOException {
    this.ports = ports;
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket caller = listener.accept();
              Thread.startVirtualThread(() -> serve(caller));
            }
          } catch (IOException _) {
            // It was closed.
          }
        });
  }

  public String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void serve(Socket caller) {
    try (caller) {
      var in = new DataInputStream(caller.getInputStream());
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readByte());
      }
      String target = head.substring("CONNECT ".length(), head.indexOf(" HTTP/"));
      String login =
          Base64.getEncoder().encodeToString((USER + ":" + PASSWORD).getBytes(ISO_8859_1));
      String status =
          head.indexOf("Basic " + login) < 0
              ? "407 Proxy Authentication Required"
              : ports.containsKey(target) ? "200 OK" : "403 Forbidden";
      if (status.startsWith("407")) {
        refusedLogins.incrementAndGet();
      }
      caller.getOutputStream().write(("HTTP/1.1 " + status + "\r\n\r\n").getBytes(ISO_8859_1));
      if (!status.startsWith("200")) {
        return;
      }
      byte[] header = in.readNBytes(5);
      byte[] hello = in.readNBytes(((header[3] & 0xff) << 8) | (header[4] & 0xff));
      if (new String(hello, ISO_8859_1).contains(target.substring(0, target.indexOf(':')))) {
        try (Socket server = new Socket(listener.getInetAddress(), ports.get(target))) {
          tunnels.add(target);
          server.getOutputStream().write(header);
          server.getOutputStream().write(hello);
          Thread.startVirtualThread(() -> copy(server, caller));
          copy(caller, server);
        }
      }
    } catch (IOException _) {
      // One end has gone.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // One end has gone.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
