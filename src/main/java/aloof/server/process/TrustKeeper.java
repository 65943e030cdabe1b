package aloof.server.process;

import aloof.link.TrustLog;
import aloof.model.Refusal;
import aloof.proto.SignedNote;
import aloof.proto.SignedNotes;
import aloof.proto.TrustReply;
import aloof.proto.TrustRequest;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Credentials;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.rpc.Trust;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's revocations current. The site's Raft group holds them: its members read their
 * own copy, and other nodes ask the members. Each process also keeps them in a file, so that they
 * hold from the moment that it starts again.
 *
 * <p>Its folder may have been put back, so a process that starts doesn't know them to be complete.
 * It hears that from the ledger, from the authority's folder, or from a member that knows. The
 * ledger's word ends with a restore, since an emptied bank may have met an emptied ledger.
 */
public final class TrustKeeper {
  public static final Method<TrustRequest, TrustReply> EXCHANGE =
      new Method<>(
          "server.trust",
          TrustRequest.getDefaultInstance(),
          TrustReply.getDefaultInstance(),
          Set.of(Role.values()));
  private static final System.Logger LOG = System.getLogger("aloof.server");
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int ASKS_PER_SECOND = 10;

  /** So that a call just after a start gets its answer. */
  private static final int PATIENT_ASKS = 2 * ASKS_PER_SECOND;

  private final Credentials credentials;
  private final Path file;
  private final Supplier<List<String>> members;
  private final Network network;

  private final Signal completed;
  private final Set<Long> completeUnder = ConcurrentHashMap.newKeySet();
  private volatile boolean vouched;
  private volatile LongSupplier ownRestore = () -> 0;
  private volatile long heardRestore;
  private final RateLimiter asks = RateLimiter.create(ASKS_PER_SECOND);
  private volatile @Nullable TrustLog log;
  private int turn;
  private int saved;

  TrustKeeper(
      Credentials credentials,
      Path file,
      Supplier<List<String>> members,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler) {
    this.credentials = credentials;
    this.file = file;
    this.members = members;
    this.network = network;

    completed = new Signal(scheduler);

    endpoint.serve(EXCHANGE, (_, request) -> answer(request));
  }

  /** The notes in a file, and none if there is no file. Empty if it is damaged. */
  public static Optional<List<SignedNote>> read(Path file) {
    try {
      return Optional.of(
          Files.exists(file)
              ? SignedNotes.parseFrom(Files.readAllBytes(file)).getNotesList()
              : List.of());
    } catch (IOException e) {
      LOG.log(Level.WARNING, file + " is damaged. The site's Raft group has the revocations.");
      return Optional.empty();
    }
  }

  static Path fileIn(Path data) {
    return data.resolve("revocations");
  }

  public static void store(Path file, List<SignedNote> notes) {
    Configs.writeBytes(file, SignedNotes.newBuilder().addAllNotes(notes).build().toByteArray());
  }

  /**
   * Asks members for the notes that the credentials lack. It never fails.
   *
   * @param offer has notes for them, in case the group has lost its data
   * @param then is given each reply once its notes are learned
   */
  public static CompletableFuture<?> exchange(
      Credentials credentials,
      Network network,
      List<String> members,
      TrustRequest.Builder offer,
      Consumer<TrustReply> then) {
    TrustRequest request = offer.setKnown(digest(credentials.trust().notes())).build();
    Consumer<TrustReply> learn =
        reply -> {
          credentials.learn(reply.getNotesList());
          then.accept(reply);
        };
    return CompletableFuture.allOf(
        members.stream()
            .map(
                member ->
                    network
                        .call(member, EXCHANGE, request, CALL_TIMEOUT)
                        .thenAccept(learn)
                        .exceptionally(_ -> null))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Makes this process a member that holds the notes in its log. */
  public TrustLog keepIn(ReplicatedLog raft) {
    TrustLog joined = new TrustLog(raft, note -> credentials.trust().accepts(note));
    joined.listen(() -> credentials.learn(joined.notes()));
    log = joined;
    ownRestore = raft::lastRestore;
    return joined;
  }

  public void leaveLog() {
    log = null;
    ownRestore = () -> 0;
  }

  /** For a process that has just started, and may have missed some. */
  CompletableFuture<?> catchUp() {
    return fetch(members.get(), credentials.trust().notes());
  }

  private CompletableFuture<?> fetch(List<String> from, List<SignedNote> offered) {
    var offer = TrustRequest.newBuilder().addAllNotes(offered);
    return exchange(credentials, network, from, offer, this::hear);
  }

  private void hear(TrustReply reply) {
    // A member that lags has yet to apply the restore.
    if (reply.getRestore() != 0) {
      heardRestore = reply.getRestore();
    }
    if (reply.getComplete()) {
      vouched = true;
    }
    completeUnder.addAll(reply.getCompleteUnderList());
    completed.fire();
  }

  public void markCompleteUnder(long restore) {
    completeUnder.add(restore);
    completed.fire();
  }

  private long restore() {
    long own = ownRestore.getAsLong();
    return own != 0 ? own : heardRestore;
  }

  private boolean isComplete() {
    return vouched || completeUnder.contains(restore());
  }

  /** Whether this process lacks no revocation. Until it knows, it asks the members for a moment. */
  boolean awaitComplete() {
    for (int i = 0; i < PATIENT_ASKS && !isComplete(); i++) {
      if (asks.tryAcquire()) {
        var _ = fetch(members.get(), List.of());
      }
      completed.until(this::isComplete, Duration.ofSeconds(1).dividedBy(ASKS_PER_SECOND));
    }
    return isComplete();
  }

  /** Doesn't wait for any peer. */
  void step() {
    TrustLog own = log;
    if (own == null || !isComplete()) {
      List<String> current = members.get();
      turn = (turn + 1) % current.size();
      var _ = fetch(List.of(current.get(turn)), List.of());
    }
    save();
  }

  private TrustReply answer(TrustRequest request) {
    List<SignedNote> offered =
        request.getNotesList().stream().filter(credentials.trust()::accepts).toList();
    if (offered.isEmpty() && request.getNotesCount() > 0) {
      throw new Refusal(
          "%s doesn't trust the authority that signed this.".formatted(credentials.self().name()));
    }
    TrustLog own = log;
    if (own != null) {
      own.add(offered);
    }
    credentials.learn(offered);
    save();
    if (request.hasComplete() && !vouched && saysComplete(request.getComplete())) {
      vouched = true;
      completed.fire();
    }
    TrustReply.Builder reply =
        TrustReply.newBuilder()
            .setComplete(vouched)
            .addAllCompleteUnder(List.copyOf(completeUnder))
            .setRestore(restore());
    List<SignedNote> all = credentials.trust().notes();
    return reply.addAllNotes(digest(all) == request.getKnown() ? List.of() : all).build();
  }

  private boolean saysComplete(SignedNote signed) {
    Trust.Note note = Trust.Note.of(signed);
    return note.says().getComplete()
        && note.site().equals(credentials.self().bank())
        && credentials.trust().accepts(signed);
  }

  /** The same in every order and every process, and 0 for none. */
  private static int digest(List<SignedNote> notes) {
    return notes.stream()
        .mapToInt(note -> Arrays.hashCode(note.getSignature().toByteArray()))
        .sum();
  }

  private synchronized void save() {
    List<SignedNote> notes = credentials.trust().notes();
    if (notes.size() != saved) {
      try {
        store(file, notes);
        saved = notes.size();
      } catch (UncheckedIOException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
  }
}
