package aloof.solve.gateway;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.AuditPlan;
import aloof.proto.EntryMessage;
import aloof.proto.Measure;
import aloof.proto.ShardFetch;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An audit at a gateway. It looks only at the named records and a random sample, scores them inside
 * the bank by a {@link PlainScan}, and offers those whose own-bank score reaches the cut-off.
 */
final class AuditNominator implements Nominator {
  private final BankView view;
  private final AuditPlan plan;
  private @Nullable List<Nominee> scored;

  AuditNominator(BankView view, AuditPlan plan) {
    this.view = view;
    this.plan = plan;
  }

  @Override
  public Nominees nominate(int wanted, double least) {
    if (scored == null) {
      scored = scoreAtHome();
    }
    List<Nominee> open =
        scored.stream()
            .filter(nominee -> !view.settled(nominee.record().id(), nominee.record().bound()))
            .toList();
    return new Nominees(open.subList(0, Math.min(wanted, open.size())), open.size() > wanted);
  }

  private List<Nominee> scoreAtHome() {
    List<EntryMessage> named =
        plan.getSuspectsList().stream()
            .filter(entry -> entry.getBank().equals(view.bank()))
            .toList();
    Map<RecordId, Bounded> chosen = new LinkedHashMap<>();
    view.search()
        .sample(plan.getSample(), plan.getSeed())
        .forEach(record -> chosen.put(record.id(), record));
    for (List<EntryMessage> part :
        Lists.partition(named, Codec.batchLimit(view.schema().size(), 0))) {
      view.search()
          .fetch(ShardFetch.newBuilder().addAllIds(Lists.transform(part, EntryMessage::getId)))
          .forEach(record -> chosen.put(record.id(), record));
    }
    List<Bounded> records = List.copyOf(chosen.values());
    List<double[]> lists =
        view.search()
            .exact(
                Lists.transform(
                    records, record -> new Search.Query(record.point(), Double.POSITIVE_INFINITY)),
                view.k() + 1);
    return IntStream.range(0, records.size())
        .mapToObj(
            r -> {
              double[] list = Squares.withoutSelf(lists.get(r));
              return new Nominee(
                  new Bounded(
                      records.get(r).id(), records.get(r).point(), Score.of(list, view.k())),
                  Squares.radius(list, view.k()));
            })
        .sorted(Comparator.comparing(Nominee::record, Bounded.BEST_FIRST))
        .toList();
  }

  @Override
  public List<double[]> measure(List<Candidate> candidates, Measure measure) {
    List<double[]> lists =
        view.search()
            .exact(
                IntStream.range(0, candidates.size())
                    .mapToObj(
                        c -> new Search.Query(candidates.get(c).point(), measure.getSquares(c)))
                    .toList(),
                view.k() + 1);
    return IntStream.range(0, lists.size())
        .mapToObj(c -> view.others(candidates.get(c), lists.get(c)))
        .toList();
  }

  @Override
  public void tally(Tallies tallies) {
    tallies.add(
        "own bank, plain scan",
        0,
        scored == null ? 0 : scored.size() - view.judged().own.size(),
        0);
  }
}
