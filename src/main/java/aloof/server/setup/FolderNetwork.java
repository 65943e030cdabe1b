package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.proto.TrustReply;
import aloof.proto.TrustRequest;
import aloof.rpc.Credentials;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.TlsNetwork;
import aloof.server.process.TrustKeeper;
import aloof.task.Scheduler;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A folder's calls to one site. It compares revocations with the members at once, and again after a
 * failed call, since they may have restarted. A folder with the authority made them all, so it
 * never waits for that. Any other first hears a majority, or its calls might go to a revoked
 * member.
 */
final class FolderNetwork implements Network, AutoCloseable {
  private final TlsNetwork network;
  private final Credentials credentials;
  private final FolderPaths layout;
  private final Supplier<List<String>> members;
  private final Scheduler scheduler;
  private final Map<String, Boolean> local = new ConcurrentHashMap<>();
  private final RateLimiter repeats = RateLimiter.create(1);
  private final CompletableFuture<Boolean> informed = new CompletableFuture<>();
  private volatile boolean closed;

  FolderNetwork(
      TlsNetwork network,
      Credentials credentials,
      FolderPaths layout,
      Supplier<List<String>> members,
      Scheduler scheduler) {
    this.network = network;
    this.credentials = credentials;
    this.layout = layout;
    this.members = members;
    this.scheduler = scheduler;
    compareRevocations();
  }

  private void compareRevocations() {
    String site = credentials.self().bank();
    TrustRequest.Builder offer = TrustRequest.newBuilder();
    Optional<List<SignedNote>> ofFolder = TrustKeeper.read(layout.revocations(site));
    if (ofFolder.isPresent()) {
      credentials.learn(ofFolder.get().stream().filter(credentials.trust()::accepts).toList());
      try {
        TrustNote word = TrustNote.newBuilder().setComplete(true).build();
        offer.setComplete(KeyIssuer.readAuthority(layout.authority(site)).sign(word));
      } catch (Refusal _) {
        // Without the authority, a folder can't know of every revocation.
      }
    }
    offer.addAllNotes(credentials.trust().notes());
    if (offer.hasComplete()) {
      informed.complete(true);
    }
    List<String> asked = members.get();
    var answers = new AtomicInteger();
    Consumer<TrustReply> count =
        _ -> {
          keepHeard(site);
          if (answers.incrementAndGet() > asked.size() / 2) {
            informed.complete(true);
          }
        };
    // Without a majority it goes by what it has, so that it can still say how the site is.
    var _ =
        TrustKeeper.exchange(credentials, network, asked, offer, count)
            .thenRun(() -> informed.complete(true));
  }

  private synchronized void keepHeard(String site) {
    try {
      if (!layout.authority(site).exist()) {
        layout.keepHeard(site, credentials.trust().notes());
      }
    } catch (UncheckedIOException _) {
      // A read-only folder hears them anew each time.
    }
  }

  @Override
  public boolean isLocal(String address) {
    return local.computeIfAbsent(address, FolderNetwork::isOfThisHost);
  }

  private static boolean isOfThisHost(String address) {
    try {
      var host = InetAddress.getByName(HostAndPort.fromString(address).getHost());
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public long stalledNanos() {
    return network.stalledNanos();
  }

  @Override
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply =
        informed.thenCompose(_ -> network.call(address, method, request, timeout));
    var _ =
        reply.whenComplete(
            (_, failure) -> {
              if (failure != null && !closed && repeats.tryAcquire()) {
                scheduler.start("compare revocations", this::compareRevocations);
              }
            });
    return reply;
  }

  @Override
  public void close() {
    closed = true;
    network.close();
  }
}
