package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.proto.TrustRequest;
import aloof.rpc.Credentials;
import aloof.rpc.GrpcNetwork;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.server.process.TrustKeeper;
import aloof.task.Scheduler;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A folder's calls to one site. It compares revocations with the members at once, and again after a
 * failed call, since they may have restarted. It never waits for that.
 */
final class FolderNetwork implements Network, AutoCloseable {
  private final GrpcNetwork network;
  private final Credentials credentials;
  private final FolderPaths layout;
  private final Supplier<List<String>> members;
  private final Scheduler scheduler;
  private final RateLimiter repeats = RateLimiter.create(1);

  FolderNetwork(
      GrpcNetwork network,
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
    var _ = TrustKeeper.exchange(credentials, network, members.get(), offer, () -> {});
  }

  @Override
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = network.call(address, method, request, timeout);
    var _ =
        reply.whenComplete(
            (_, failure) -> {
              if (failure != null && repeats.tryAcquire()) {
                scheduler.start("compare revocations", this::compareRevocations);
              }
            });
    return reply;
  }

  @Override
  public void close() {
    network.close();
  }
}
