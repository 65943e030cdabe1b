package aloof.solve.consortium;

import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.Distances;
import aloof.proto.Inquiry;
import aloof.solve.protocol.Codec;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The classic method's search of the other banks, as Angiulli et al. published it: each first gives
 * only its share of the k distances. Those that it held back are no smaller than its last, so they
 * can be among the k nearest only if that last is under the k-th of all answers. Only then is it
 * asked for the rest.
 */
record LazyExchange(int source, int banks, int k, Relay relay, Scheduler scheduler) {
  /** A bank's first lists, and its whole ones for the candidates whose first may be too short. */
  private record Rest(List<double[]> lists, int[] asked, CompletableFuture<Distances> answer) {}

  /** Adds the other banks' nearest squares to those from home. */
  void mergeInto(double[][] home, Inquiry.Builder inquiry) {
    Inquiry first = inquiry.setLimit(Math.min(k, Math.ceilDiv(k, banks) + 1)).build();
    int[] others = IntStream.range(0, banks).filter(bank -> bank != source).toArray();
    List<List<double[]>> shares =
        Arrays.stream(others).mapToObj(bank -> relay.ask(bank, first)).toList().stream()
            .map(answer -> lists(answer, home.length))
            .toList();
    double[][] merged = home.clone();
    shares.forEach(lists -> merge(merged, lists));
    List<Rest> rests =
        IntStream.range(0, others.length)
            .mapToObj(at -> askForTheRest(others[at], shares.get(at), first, merged))
            .toList();
    for (Rest rest : rests) {
      List<double[]> whole = lists(rest.answer, rest.asked.length);
      for (int at = 0; at < whole.size(); at++) {
        rest.lists.set(rest.asked[at], whole.get(at));
      }
      merge(home, rest.lists);
    }
  }

  private Rest askForTheRest(int bank, List<double[]> lists, Inquiry first, double[][] merged) {
    int limit = first.getLimit();
    int[] asked =
        IntStream.range(0, limit < k ? merged.length : 0)
            .filter(c -> Squares.radius(lists.get(c), limit) < Squares.radius(merged[c], k))
            .toArray();
    var rest = Inquiry.newBuilder().setExhaustive(true).setLimit(k);
    for (int c : asked) {
      rest.addHandles(first.getHandles(c)).addRadii(Codec.upper(Squares.radius(merged[c], k)));
    }
    return new Rest(
        new ArrayList<>(lists),
        asked,
        asked.length == 0
            ? CompletableFuture.completedFuture(Distances.getDefaultInstance())
            : relay.ask(bank, rest.build()));
  }

  private List<double[]> lists(CompletableFuture<Distances> answer, int count) {
    Distances found = scheduler.join(answer);
    if (count > 0 && found.getCountsCount() == 0) {
      throw new Unavailable("A bank no longer has the candidates.");
    }
    return Codec.lists(found, count, true);
  }

  private void merge(double[][] into, List<double[]> lists) {
    Arrays.setAll(into, c -> Squares.merge(into[c], lists.get(c), k));
  }
}
