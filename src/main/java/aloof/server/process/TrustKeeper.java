package aloof.server.process;

import aloof.gateway.TrustLog;
import aloof.model.Refusal;
import aloof.proto.SignedNote;
import aloof.proto.SignedNotes;
import aloof.proto.TrustRequest;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Credentials;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's revocations current. The site's Raft group holds them: its members read their
 * own copy, and other nodes ask the members. Each process also keeps them in a file, so that they
 * hold from the moment that it starts again.
 */
public final class TrustKeeper {
  public static final Method<TrustRequest, SignedNotes> EXCHANGE =
      new Method<>(
          "server.trust",
          TrustRequest.getDefaultInstance(),
          SignedNotes.getDefaultInstance(),
          Set.of(Role.values()));
  private static final System.Logger LOG = System.getLogger("aloof.server");
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final Credentials credentials;
  private final Path file;
  private final Supplier<List<String>> members;
  private final Network network;
  private volatile @Nullable TrustLog log;
  private int turn;
  private int saved;

  TrustKeeper(
      Credentials credentials,
      Path file,
      Supplier<List<String>> members,
      Network network,
      Endpoint endpoint) {
    this.credentials = credentials;
    this.file = file;
    this.members = members;
    this.network = network;
    load(file, credentials);
    endpoint.serve(EXCHANGE, (_, request) -> answer(request));
  }

  /** Adds the notes in a file, if there is one. */
  public static void load(Path file, Credentials credentials) {
    try {
      if (Files.exists(file)) {
        credentials.learn(
            SignedNotes.parseFrom(Files.readAllBytes(file)).getNotesList().stream()
                .filter(credentials.trust()::accepts)
                .toList());
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, file + " is damaged. The site's Raft group has the revocations.");
    }
  }

  public static void store(Path file, List<SignedNote> notes) {
    Configs.writeBytes(file, SignedNotes.newBuilder().addAllNotes(notes).build().toByteArray());
  }

  /**
   * Asks members for the notes that the credentials lack, and offers them those that it has, in
   * case the group has lost its data. It never fails.
   */
  public static CompletableFuture<?> compare(
      Credentials credentials, Network network, List<String> members) {
    return fetch(credentials, network, members, credentials.trust().notes());
  }

  private static CompletableFuture<?> fetch(
      Credentials credentials, Network network, List<String> members, List<SignedNote> offered) {
    var request =
        TrustRequest.newBuilder()
            .addAllNotes(offered)
            .setKnown(digest(credentials.trust().notes()))
            .build();
    return CompletableFuture.allOf(
        members.stream()
            .map(
                member ->
                    network
                        .call(member, EXCHANGE, request, CALL_TIMEOUT)
                        .thenAccept(reply -> credentials.learn(reply.getNotesList()))
                        .exceptionally(_ -> null))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Makes this process a member that holds the notes in its log. */
  public TrustLog keepIn(ReplicatedLog raft) {
    TrustLog joined = new TrustLog(raft, note -> credentials.trust().accepts(note));
    joined.listen(() -> credentials.learn(joined.notes()));
    log = joined;
    return joined;
  }

  public void leaveLog() {
    log = null;
  }

  /** For a process that has just started, and may have missed some. */
  CompletableFuture<?> catchUp() {
    return compare(credentials, network, members.get());
  }

  /** Doesn't wait for any peer. */
  void step() {
    TrustLog own = log;
    if (own == null) {
      List<String> current = members.get();
      turn = (turn + 1) % current.size();
      var _ = fetch(credentials, network, List.of(current.get(turn)), List.of());
    }
    save();
  }

  private SignedNotes answer(TrustRequest request) {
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
    List<SignedNote> all = credentials.trust().notes();
    return SignedNotes.newBuilder()
        .addAllNotes(digest(all) == request.getKnown() ? List.of() : all)
        .build();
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
