package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.solve.protocol.Judged;
import aloof.solve.region.GroupSearch;
import aloof.solve.region.OpenRecord;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/** From the log of all candidates that the gateway keeps for the regions. */
final class RegionEvidence implements Evidence {
  private static final int PROBED_CELLS = 8;

  private final BankView view;
  private final List<OpenRecord> sample = new ArrayList<>();

  /** How many candidates had a verdict when the sample last met them. */
  private int met;

  RegionEvidence(BankView view) {
    this.view = view;
  }

  @Override
  public Judged verdicts() {
    return view.verdicts();
  }

  @Override
  public OptionalDouble verdict(RecordId id) {
    return view.verdicts().on(id);
  }

  @Override
  public List<double[]> sample() {
    return Lists.transform(sample, record -> record.point);
  }

  private void draw() {
    List<OpenRecord> drawn = view.sample(SAMPLE, 0).stream().map(OpenRecord::new).toList();
    findGroups(drawn);
    view.search().widen(drawn, 0, view.shards().count(), PROBED_CELLS);
    view.search()
        .deepen(
            drawn.stream().filter(record -> !view.settled(record.id, record.bound())).toList(),
            view.search().exhaustive());
    sample.addAll(drawn);
  }

  private void findGroups(List<OpenRecord> records) {
    new GroupSearch(view.shards(), view.schema().size(), view.k())
        .search(records, view.cutoff().score(), null);
  }

  @Override
  public List<Sampled> open() {
    int judged = view.verdicts().judged();
    if (sample.isEmpty()) {
      draw();
    } else if (judged - met > view.log().window()) {
      // It has missed some verdicts, but those of groups have left proofs in the shards.
      findGroups(unsettled());
    }
    met = judged;
    view.verdicts().meet(unsettled(), view.cutoff().score());
    return unsettled().stream()
        .map(
            one ->
                new Sampled(
                    one.id,
                    one.point,
                    one.bound(),
                    one.neighbors(view.k()),
                    one.groupSize(view.k())))
        .toList();
  }

  private List<OpenRecord> unsettled() {
    return sample.stream().filter(record -> !view.settled(record.id, record.bound())).toList();
  }
}
