package aloof.server.process;

import aloof.proto.SignedNotes;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.storage.catalog.BankCalls;
import aloof.task.Failover;
import aloof.task.Scheduler;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a given-out key read a node's store only while a gateway would admit it. A command that has
 * the catalog already asks no gateway, so {@link aloof.gateway.TokenGate} doesn't stop it.
 */
public final class StoreGate {
  /** If the gateway admits given-out keys, the reply has the revocations that go with that. */
  private static final Method<Empty, SignedNotes> ADMITS =
      new Method<>(
          "server.admitsKeys",
          Empty.getDefaultInstance(),
          SignedNotes.getDefaultInstance(),
          Set.of(Role.NODE, Role.GATEWAY));

  /** They tell of no record, and a stored piece counts only once the catalog lists it. */
  private static final Set<Method<?, ?>> HARMLESS =
      Set.of(BankCalls.PING, BankCalls.ROOM, BankCalls.PUT, BankCalls.HELD);

  /** How long a gateway's word holds, since a restore may end it, and how long it is waited for. */
  private static final Duration WHILE = Duration.ofSeconds(5);

  private static final Duration RETRY = Duration.ofMillis(250);

  private final Credentials credentials;
  private final Failover<String> members;
  private final Network network;
  private final Scheduler scheduler;
  private final Set<String> guarded = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Long admittedAt;

  public StoreGate(
      Credentials credentials,
      Supplier<List<String>> members,
      Network network,
      Scheduler scheduler) {
    this.credentials = credentials;
    this.members = new Failover<>(scheduler, members, Duration.ZERO, RETRY);
    this.network = network;
    this.scheduler = scheduler;
  }

  /** The store's endpoint. {@link #admit} guards the methods that are served through it. */
  public Endpoint watch(Endpoint open) {
    return new Endpoint() {
      @Override
      public <Q extends Message, R extends Message> void serve(
          Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
        if (!HARMLESS.contains(method)) {
          guarded.add(method.name());
        }
        open.serve(method, handler);
      }
    };
  }

  /** On a gateway. {@code check} throws unless given-out keys may read records. */
  public void answerNodes(Endpoint endpoint, Runnable check) {
    endpoint.serve(
        ADMITS,
        (_, _) -> {
          check.run();
          return SignedNotes.newBuilder().addAllNotes(credentials.trust().notes()).build();
        });
  }

  /** It may learn of revocations, so the caller's key must be checked after it. */
  public void admit(Method<?, ?> method) {
    long start = scheduler.nanos();
    Long last = admittedAt;
    if (!guarded.contains(method.name()) || (last != null && start - last < WHILE.toNanos())) {
      return;
    }
    SignedNotes notes =
        members.ask(
            member -> network.call(member, ADMITS, ADMITS.request(), WHILE),
            failure -> {
              if (scheduler.nanos() - start > WHILE.toNanos()) {
                throw failure;
              }
            });
    credentials.learn(notes.getNotesList());
    admittedAt = start;
  }
}
