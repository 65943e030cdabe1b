package aloof.raft.bulk;

import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.RaftFilePart;
import aloof.proto.RaftFiles;
import aloof.raft.membership.MemberCalls;
import aloof.rpc.Endpoint;
import aloof.task.Scheduler;
import com.google.common.hash.HashCode;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies {@code BulkFiles} between the members of a group, one file and one part at a time. */
public final class BulkTransfer {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final int PART_BYTES = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Short, because the leader sends this member no heartbeat meanwhile. */
  private static final Duration PREPARE_WAIT = Duration.ofMillis(200);

  private record Incoming(
      Set<HashCode> digests,
      CompletableFuture<Boolean> fetched,
      CompletableFuture<Void> superseded) {}

  private final BulkFolder folder;
  private final MemberCalls peers;
  private final Scheduler scheduler;

  /** The files of the snapshot that the leader is about to send. Guarded by this. */
  private @Nullable Incoming incoming;

  /** The member that supplied the last file, so that a dead one is waited for only once. */
  private volatile int supplier = -1;

  public BulkTransfer(BulkFolder folder, MemberCalls peers, Scheduler scheduler) {
    this.folder = folder;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  public void serve(Endpoint endpoint) {
    peers.serve(
        endpoint,
        MemberCalls.FETCH,
        call ->
            BytesValue.of(
                folder.part(
                    digest(call.getPart().getDigest()), call.getPart().getOffset(), PART_BYTES)));
    peers.serve(endpoint, MemberCalls.PREPARE, call -> BoolValue.of(prepare(call.getFiles())));
  }

  static HashCode digest(ByteString bytes) {
    return HashCode.fromBytes(bytes.toByteArray());
  }

  /**
   * Replaces a missing or damaged file with another member's.
   *
   * @return empty if every other member answered, and none has a sound copy
   */
  Optional<ByteString> fetch(HashCode digest) {
    Unavailable silence = null;
    int first = supplier;
    for (int seat :
        peers.others().stream().sorted(Comparator.comparing(seat -> seat != first)).toList()) {
      try {
        ByteString bytes = download(seat, digest);
        if (BulkFolder.digest(bytes).equals(digest)) {
          supplier = seat;
          folder.add(bytes);
          return Optional.of(bytes);
        }
      } catch (Unavailable e) {
        silence = e;
      }
    }
    if (silence != null) {
      throw new Unavailable(
          folder.file(digest)
              + " is missing or damaged, and can't be had from "
              + silence.getMessage(),
          silence);
    }
    return Optional.empty();
  }

  private ByteString download(int seat, HashCode digest) {
    var part = RaftFilePart.newBuilder().setDigest(ByteString.copyFrom(digest.asBytes()));
    ByteString bytes = ByteString.EMPTY;
    ByteString more;
    do {
      var request = RaftCall.newBuilder().setPart(part.setOffset(bytes.size()));
      more = scheduler.join(peers.call(seat, MemberCalls.FETCH, request, TIMEOUT)).getValue();
      bytes = bytes.concat(more);
    } while (more.size() == PART_BYTES);
    return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
  }

  /** Whether this member holds a snapshot's files. If not, it fetches them in the background. */
  private boolean prepare(RaftFiles files) {
    CompletableFuture<Boolean> fetched =
        expect(
            files.getDigestsList().stream().map(BulkTransfer::digest).collect(Collectors.toSet()));
    if (!scheduler.await(fetched, PREPARE_WAIT)) {
      return false;
    }
    if (fetched.isCompletedExceptionally()) {
      forgetIncoming();
    }
    return scheduler.join(fetched);
  }

  private synchronized CompletableFuture<Boolean> expect(Set<HashCode> digests) {
    if (incoming == null || !incoming.digests().equals(digests)) {
      forgetIncoming();
      CompletableFuture<Void> superseded = new CompletableFuture<>();
      var fetched = scheduler.fork("fetch files", () -> fetchAll(digests, superseded));
      incoming = new Incoming(digests, fetched, superseded);
    }
    return incoming.fetched();
  }

  private boolean fetchAll(Set<HashCode> digests, CompletableFuture<Void> superseded) {
    for (HashCode digest : digests) {
      if (superseded.isDone()) {
        return false;
      }
      ByteString bytes = folder.read(digest).or(() -> fetch(digest)).orElse(null);
      if (bytes == null) {
        // Staying out of the group for good would not bring it back.
        LOG.log(System.Logger.Level.ERROR, "No member has a sound copy of " + folder.file(digest));
      } else {
        // Also one that is here already may have been written just before a kill.
        folder.add(bytes);
      }
    }
    try {
      folder.sync();
      return true;
    } catch (IOException e) {
      throw new Unavailable("A snapshot's files can't be written: " + e, e);
    }
  }

  /** The files to keep although no state names them yet. */
  synchronized Set<HashCode> incoming() {
    return incoming == null ? Set.of() : incoming.digests();
  }

  synchronized void forgetIncoming() {
    if (incoming != null) {
      incoming.superseded().complete(null);
    }
    incoming = null;
  }
}
