package aloof.timeline;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Lane;
import aloof.proto.Times;
import aloof.proto.TimesQuery;
import aloof.proto.TimesReply;
import aloof.proto.Track;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks a bank's machines for their times, all at once. */
public record MachinePoll(Network network, Scheduler scheduler) {
  public static final Method<TimesQuery, TimesReply> TIMES =
      new Method<>(
          "aloof.Bank/Times",
          TimesQuery.getDefaultInstance(),
          TimesReply.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * A lane for each address, without its name. That of a machine that doesn't answer has no times.
   *
   * @param query by this machine's clock
   */
  public List<Lane> ask(List<String> addresses, TimesQuery query) {
    List<CompletableFuture<TimesReply>> replies =
        addresses.stream().map(address -> ask(address, query)).toList();
    return replies.stream().map(this::lane).toList();
  }

  /**
   * A clock that was read between the call and its answer is right, for all that can be told. That
   * is exact however late a slow machine gets the call. Any other is corrected as by Cristian
   * (Distributed Computing 3(3), 1989), to within half of the round trip.
   */
  private CompletableFuture<TimesReply> ask(String address, TimesQuery query) {
    long sent = now();
    return network
        .call(address, TIMES, query, TIMEOUT)
        .thenCompose(
            reply -> {
              long received = now();
              if (sent <= reply.getNow() && reply.getNow() <= received) {
                return CompletableFuture.completedFuture(reply);
              }
              long ahead = reply.getNow() - (sent + received) / 2;
              var corrected = query.toBuilder().setRequestedAt(query.getRequestedAt() + ahead);
              return network.call(address, TIMES, corrected.build(), TIMEOUT);
            });
  }

  private long now() {
    return scheduler.now().toEpochMilli();
  }

  private Lane lane(CompletableFuture<TimesReply> call) {
    try {
      TimesReply reply = scheduler.join(call);
      return Lane.newBuilder()
          .setTimes(reply.getTimes())
          .setCpuMillis(reply.getCpuMillis())
          .build();
    } catch (Unavailable | Refusal _) {
      return Lane.getDefaultInstance();
    }
  }

  /** A bank's own times, which show neither its machines nor how many they are. */
  public static Times.Builder together(List<Lane> machines) {
    List<Times> all = machines.stream().filter(Lane::hasTimes).map(Lane::getTimes).toList();
    return Times.newBuilder()
        .addAllSpans(Tracks.merged(all.stream().flatMap(times -> times.getSpansList().stream())))
        .setLoad(mean(all, Times::getLoad))
        .setPause(mean(all, Times::getPause))
        .setRun(mean(all, Times::getRun));
  }

  private static Track mean(List<Times> all, Function<Times, Track> part) {
    return Tracks.mean(all.stream().map(part).toList());
  }
}
