package aloof.solve.bank;

import aloof.proto.Confirm;
import aloof.proto.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The result of the run's latest check of the proofs. A shard that opens later hears it from here,
 * so a lost node troubles no other bank. A page says which proofs hold at the snapshot, which is so
 * for any holder that has them. Safe for many threads.
 */
final class LastCheck {
  private final Shards shards;

  /** Of a check that is under way. Guarded by this. */
  private final List<Confirm> coming = new ArrayList<>();

  private volatile List<Confirm> pages = List.of();

  LastCheck(Shards shards) {
    this.shards = shards;
  }

  synchronized void add(Confirm page) {
    coming.add(page);
    if (page.getLast()) {
      pages = List.copyOf(coming);
      coming.clear();
    }
  }

  /** Like {@link Shards#ask}, but a section that waits for the check is told, and asked again. */
  List<List<Shards.Reply>> ask(IntPredicate chosen, IntFunction<ShardRequest.Builder> step) {
    List<List<Shards.Reply>> all = shards.ask(chosen, step);
    List<Confirm> known = pages;
    IntPredicate unchecked =
        section ->
            all.get(section).stream().anyMatch(reply -> reply.message().getLifted().getUnchecked());
    if (known.isEmpty() || IntStream.range(0, all.size()).noneMatch(unchecked)) {
      return all;
    }
    for (Confirm page : known) {
      var _ = shards.ask(unchecked, _ -> ShardRequest.newBuilder().setConfirm(page));
    }
    List<List<Shards.Reply>> again = shards.ask(unchecked, step);
    return IntStream.range(0, all.size())
        .mapToObj(section -> (unchecked.test(section) ? again : all).get(section))
        .toList();
  }
}
