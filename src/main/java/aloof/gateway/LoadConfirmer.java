package aloof.gateway;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.ConfirmLoad;
import aloof.proto.ConfirmOrder;
import aloof.proto.NewRevocations;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Failover;
import aloof.task.Scheduler;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The last step of a load, a deletion, an undo or an expiry: waits until the ledger holds its mark.
 * A bank can't tell by itself that another copy has replaced it, or will. Once the ledger has the
 * mark, any copy without it is behind, and no list commits.
 *
 * @param members the addresses of the bank's gateways
 * @param beforeJoining the user's word that a bank which has met no ledger is new, and not emptied
 */
public record LoadConfirmer(
    Network network, Supplier<List<String>> members, Scheduler scheduler, boolean beforeJoining) {
  /** The reply is empty once the load is confirmed, and otherwise says why it isn't. */
  static final Method<ConfirmLoad, StringValue> CONFIRM =
      new Method<>(
          "gateway.ConfirmLoad",
          ConfirmLoad.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          Set.of(Role.CLIENT, Role.GATEWAY));

  static final Method<ConfirmOrder, StringValue> ORDER =
      new Method<>(
          "gateway.ConfirmOrder",
          ConfirmOrder.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          CONFIRM.callers());

  static final Method<BoolValue, StringValue> OUTSIDER =
      new Method<>(
          "gateway.ConfirmOutsider",
          BoolValue.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          CONFIRM.callers());

  static final Method<NewRevocations, StringValue> REVOCATION =
      new Method<>(
          "gateway.ConfirmRevocation",
          NewRevocations.getDefaultInstance(),
          StringValue.getDefaultInstance(),
          Set.of(Role.GATEWAY, Role.BACKUP));

  private static final String NO_LEADER = "No gateway that leads the bank can be reached.";

  /** Outlasts a failover of the gateways followed by one of the coordinators. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofMillis(200);

  /**
   * A large bank's leader takes up to a second, and all its loaders would ask the others meanwhile.
   */
  private static final Duration LOAD_RETRY = Duration.ofSeconds(1);

  /** After this long, the leader may be out of the loader's reach, and not of its followers'. */
  private static final Duration RELAY_AFTER = Duration.ofSeconds(2);

  /** Longer than the leader takes to answer, and shorter than the loader's call. */
  private static final Duration RELAY_PATIENCE = Duration.ofSeconds(6);

  /** Answers a question on the leader, and passes it on to the leader from any member. */
  <Q extends Message> void serve(
      Endpoint endpoint, Method<Q, StringValue> method, Function<Q, String> obstacle) {
    endpoint.serve(method, (_, request) -> StringValue.of(obstacle.apply(request)));
    endpoint.serve(
        relayed(method),
        (_, request) ->
            askAll(
                member -> network.call(member, method, request, CALL_TIMEOUT),
                RELAY_PATIENCE,
                RETRY,
                () -> NO_LEADER));
  }

  private static <Q extends Message> Method<Q, StringValue> relayed(Method<Q, StringValue> method) {
    return new Method<>(
        method.name() + "Relayed", method.request(), method.reply(), method.callers());
  }

  /** Takes the key and the position of a receipt. Never refuses, since the load is stored. */
  public void confirm(String key, long position) {
    var request =
        ConfirmLoad.newBuilder()
            .setKey(key)
            .setPosition(position)
            .setBeforeJoining(beforeJoining)
            .build();
    ask(
        CONFIRM,
        request,
        "Stored at position %d under the key '%s', but not confirmed by the coordinators. Repeat it once the bank is linked."
            .formatted(position, key));
  }

  /**
   * Passes on the administrator's word that this receipt is the bank's last. Refuses one that the
   * bank lacks.
   */
  public void confirmAsLast(String key, long position) {
    askOrRefuse(
        CONFIRM,
        ConfirmLoad.newBuilder().setKey(key).setPosition(position).setLast(true).build(),
        "The coordinators have not been told. Repeat this once the bank is linked.");
  }

  public ConfirmedLoads confirmed() {
    return new ConfirmedLoads(network, members, scheduler);
  }

  /** Comes before a change that won't wait for the ledger. See {@link BeforeJoining}. */
  public void requireOutsider(boolean wasMember) {
    askOrRefuse(
        OUTSIDER,
        BoolValue.of(wasMember),
        "Nothing is stored, since --before-joining is only for a bank that is no member.");
  }

  /** Comes before a list column is read. See {@link ListOrder}. */
  public void confirmOrder(List<String> names) {
    ask(
        ORDER,
        ConfirmOrder.newBuilder().addAllNames(names).setBeforeJoining(beforeJoining).build(),
        "Nothing is stored, since the coordinators have not confirmed the order of a list's features. Repeat it later, or use named columns.");
  }

  /**
   * Waits until the ledger has them, since folders that are put back would else undo them.
   *
   * @param cure what to do if it doesn't
   */
  public void confirmRevocations(NewRevocations made, String cure) {
    ask(
        REVOCATION,
        made,
        "The %s is revoked at this bank, but the coordinators have not confirmed that, so a restore could bring it back. %s"
            .formatted(made.getTokensCount() > 0 ? "token" : "key", cure));
  }

  private <Q extends Message> void ask(Method<Q, StringValue> method, Q request, String failure) {
    try {
      askOrRefuse(method, request, failure);
    } catch (Refusal e) {
      throw new Unavailable(failure + " " + e.getMessage());
    }
  }

  private <Q extends Message> void askOrRefuse(
      Method<Q, StringValue> method, Q request, String failure) {
    var why = new AtomicReference<>(NO_LEADER);
    long relayFrom = scheduler.nanos() + RELAY_AFTER.toNanos();
    askAll(
        member ->
            network
                .call(
                    member,
                    scheduler.nanos() - relayFrom < 0 ? method : relayed(method),
                    request,
                    CALL_TIMEOUT)
                .thenAccept(reply -> hear(reply.getValue(), why)),
        PATIENCE,
        method.equals(CONFIRM) ? LOAD_RETRY : RETRY,
        () -> failure + " " + why.get());
  }

  /** All are asked at once, since only the one that leads has the link. */
  @CanIgnoreReturnValue
  private <T> T askAll(
      Function<String, CompletableFuture<T>> call,
      Duration patience,
      Duration pause,
      Supplier<String> failure) {
    long start = network.listenedNanos(scheduler);
    return new Failover<>(scheduler, members, Duration.ZERO, pause)
        .ask(
            call,
            _ -> {
              if (network.listenedNanos(scheduler) - start > patience.toNanos()) {
                throw new Unavailable(failure.get());
              }
            });
  }

  private static void hear(String obstacle, AtomicReference<String> last) {
    if (!obstacle.isEmpty()) {
      last.set(obstacle);
      throw new Unavailable(obstacle);
    }
  }
}
