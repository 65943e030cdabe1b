package aloof.storage.replica;

import aloof.proto.BankMachine;
import aloof.proto.BundleSlice;
import aloof.proto.LoadCheckReply;
import aloof.proto.SliceCheckReplies;
import aloof.proto.SliceCheckRequest;
import aloof.proto.SliceChecks;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Placement;
import aloof.storage.load.Fanout;
import aloof.storage.load.LoadReview;
import aloof.storage.load.Stragglers;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has each slice of a bundle checked by a holder of its partition: directly, or in a large bank
 * through the relays of a {@link RelayGrid}. Exactly one answer counts for each slice.
 */
public final class SliceSender {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A group's slices, on their way through a relay. */
  private record Passed(
      String relay, List<BundleSlice> slices, CompletableFuture<SliceCheckReplies> reply) {
    List<LoadCheckReply> replies() {
      return reply.state() == Future.State.SUCCESS ? reply.resultNow().getRepliesList() : List.of();
    }
  }

  private final String self;
  private final CatalogCache follower;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final Fanout fanout;
  private final Memo<RelayGrid> grids = new Memo<>();

  public SliceSender(String self, CatalogCache follower, BankCaller peers, Scheduler scheduler) {
    this.self = self;
    this.follower = follower;
    this.peers = peers;
    this.scheduler = scheduler;
    this.fanout = new Fanout(follower::target, this::isDown, peers, scheduler);
  }

  public void serve(Endpoint endpoint) {
    var relay = new SliceRelay(this::sendDirectly, scheduler);
    endpoint.serve(BankCalls.PASS_SLICES, (_, check) -> relay.pass(check));
  }

  /**
   * Opens the routes that a day's load will take from here, while the loader reads its files. The
   * first packet on one may wait for a handshake, or for the network to find the way.
   */
  public void openRoutes() {
    Placement placement = follower.view().placement();
    Stream<BankMachine> copies =
        placement.partitionsOf(self).stream().flatMap(p -> placement.holders(p).stream());
    Stream.concat(copies, grid(placement).peers(self))
        .map(BankMachine::getAddress)
        .distinct()
        .forEach(peers::greet);
  }

  private RelayGrid grid(Placement placement) {
    return grids.get(placement, () -> new RelayGrid(placement, self));
  }

  private boolean isDown(String machine) {
    return follower.down().contains(machine);
  }

  static int partition(BundleSlice slice) {
    return slice.getFile().getRef().getPartition();
  }

  LoadCheckReply send(SliceCheckRequest check) {
    if (check.getSlicesCount() == 0) {
      return LoadCheckReply.getDefaultInstance();
    }
    RelayGrid grid = grid(follower.target().placement());
    // A patient check has failed before, and one with rivals may hold the bank's commits.
    if (check.getPatient()
        || check.getRivals().getSerializedSize() > 0
        || !grid.isWorthIt(Lists.transform(check.getSlicesList(), SliceSender::partition))) {
      return sendDirectly(List.of(check)).getFirst();
    }
    List<LoadCheckReply> replies = new ArrayList<>();
    List<BundleSlice> rest = new ArrayList<>();
    List<Passed> passed = new ArrayList<>();
    Multimaps.asMap(Multimaps.index(check.getSlicesList(), it -> grid.group(partition(it))))
        .forEach(
            (group, slices) ->
                grid.relay(group, this::isFit)
                    .ifPresentOrElse(
                        relay -> passed.add(pass(relay, with(check, slices))),
                        () -> rest.addAll(slices)));
    awaitAllButStragglers(passed);
    for (Passed each : passed) {
      if (!replies.addAll(each.replies())) {
        rest.addAll(each.slices());
      }
    }
    replies.addAll(sendDirectly(List.of(with(check, rest))));
    return LoadReview.sum(replies.stream());
  }

  private boolean isFit(BankMachine relay) {
    return !isDown(relay.getName())
        && !peers.suspected(relay.getAddress())
        && !peers.isSlow(relay.getAddress());
  }

  private static SliceCheckRequest with(SliceCheckRequest check, List<BundleSlice> slices) {
    return check.toBuilder().clearSlices().addAllSlices(slices).build();
  }

  private Passed pass(BankMachine relay, SliceCheckRequest check) {
    String address = relay.getAddress();
    return new Passed(
        relay.getName(),
        check.getSlicesList(),
        scheduler.fork(
            "pass slices",
            () ->
                peers.await(
                    address,
                    peers.send(address, BankCalls.PASS_SLICES, check, BankCalls.TRANSFER_TIMEOUT),
                    BankCaller.PING_SLOW_PUT_AFTER,
                    () -> isDown(relay.getName()))));
  }

  private void awaitAllButStragglers(List<Passed> passed) {
    var stragglers = Stragglers.ofRelays(scheduler);
    var changed = new Signal(scheduler);
    passed.forEach(each -> stragglers.asked(each.relay()));
    for (Passed each : passed) {
      var _ =
          each.reply()
              .whenComplete(
                  (_, _) -> {
                    stragglers.answered(each.relay());
                    changed.fire();
                  });
    }
    while (!changed.until(
        () -> passed.stream().allMatch(it -> it.reply().isDone() || stragglers.isLate(it.relay())),
        POLL)) {
      // Each call ends by its own timeout.
    }
  }

  /** With one call to each machine, for all the loads. Gives each load's sum. */
  private List<LoadCheckReply> sendDirectly(List<SliceCheckRequest> checks) {
    List<ImmutableMap<Integer, BundleSlice>> slices =
        checks.stream()
            .map(check -> Maps.uniqueIndex(check.getSlicesList(), SliceSender::partition))
            .toList();
    List<Fanout.Answer<SliceCheckReplies>> answers =
        fanout.briefly(
            slices.stream().flatMap(each -> each.keySet().stream()).toList(),
            BankCalls.CHECK_SLICES,
            (partitions, _) -> {
              var request = SliceChecks.newBuilder();
              for (int load = 0; load < checks.size(); load++) {
                var part = checks.get(load).toBuilder().clearSlices();
                partitions.stream()
                    .map(slices.get(load)::get)
                    .filter(Objects::nonNull)
                    .forEach(part::addSlices);
                request.addChecks(part);
              }
              return request.build();
            });
    return IntStream.range(0, checks.size())
        .mapToObj(load -> LoadReview.sum(answers.stream().map(it -> it.reply().getReplies(load))))
        .toList();
  }
}
