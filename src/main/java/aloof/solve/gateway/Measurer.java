package aloof.solve.gateway;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.Measure;
import aloof.solve.protocol.Candidate;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ladder's answers about candidates: their nearest distances in one bank. */
final class Measurer {
  private final BankView view;
  private final int k;
  private final Depths depths;
  private final Function<RecordId, @Nullable Suspect> suspects;

  Measurer(BankView view, Depths depths, Function<RecordId, @Nullable Suspect> suspects) {
    this.view = view;
    this.depths = depths;
    this.suspects = suspects;
    k = view.k();
  }

  /** See {@link Nominator#measure}. */
  List<double[]> measure(List<Candidate> candidates, Measure measure) {
    List<double[]> lists = new ArrayList<>();
    List<Integer> places = new ArrayList<>();
    List<BankSearch.Hunt> hunts = new ArrayList<>();
    for (int c = 0; c < candidates.size(); c++) {
      Candidate candidate = candidates.get(c);
      Suspect own = view.owns(candidate) ? suspects.apply(candidate.key().id()) : null;
      lists.add(own != null && own.exact ? own.home.list : Squares.NONE);
      if (own == null || !own.exact) {
        places.add(c);
        long salt = measure.getSaltsCount() == 0 ? 0 : measure.getSalts(c);
        // By the salt, so that the same nodes are asked first each night.
        int first = Math.floorMod(salt == 0 ? c : salt, view.shards().groups());
        hunts.add(
            new BankSearch.Hunt(
                new Search.Query(candidate.point(), measure.getSquares(c), salt), first));
      }
    }
    List<double[]> found =
        measure.getExhaustive()
            ? view.search().exact(Lists.transform(hunts, BankSearch.Hunt::query), k + 1)
            : probeAll(hunts, depths.foreign(measure.getDepth()));
    for (int h = 0; h < places.size(); h++) {
      lists.set(places.get(h), found.get(h));
    }
    return IntStream.range(0, lists.size())
        .mapToObj(c -> view.others(candidates.get(c), lists.get(c)))
        .toList();
  }

  /** Stops early for a candidate that this bank's records alone put behind the cut-off. */
  private List<double[]> probeAll(List<BankSearch.Hunt> hunts, Search.Probe how) {
    for (List<BankSearch.Hunt> open = hunts; !open.isEmpty(); ) {
      view.search().probe(open, k + 1, 16, how);
      open =
          open.stream()
              .filter(
                  hunt ->
                      !view.search().finished(hunt)
                          && Score.of(hunt.list, k) >= view.cutoff().score())
              .toList();
    }
    return Lists.transform(hunts, hunt -> hunt.list);
  }
}
