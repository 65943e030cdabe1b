package aloof.solve.gateway;

import aloof.proto.Measure;
import aloof.proto.NodeMeasure;
import aloof.proto.Refine;
import aloof.proto.RegionReport;
import aloof.proto.ShardReply;
import aloof.proto.Survey;
import aloof.solve.plan.Beam;
import aloof.solve.plan.SearchCosts;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The bound ladder at a gateway, which only sets the pace. The nodes work best bound first: on the
 * records that could still be among the bank's {@code wanted} best, in passes that widen until none
 * is left. So the cut-off rises before the bulk of the records is touched.
 */
final class LadderNominator implements Nominator {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /** A region of this many values takes no more until disclosures have made room. */
  private static final long MAX_REGION_VALUES = 48 << 20;

  /** Past groups, one pass goes down at most to the shards' highest bound divided by this. */
  private static final int STRIDE = 3;

  /** Regions gather tight groups once one probed record in this many lies in one. */
  private static final int RARE = 8;

  /** The records from each shard that show whether most join groups. */
  private static final int FIRST_GATHERING = 8192;

  private final BankView view;
  private final Forecast forecast;
  private final NodeTree tree;

  // From the last pass.
  private ShardReply last = ShardReply.getDefaultInstance();
  private List<Offer> offers = List.of();
  private boolean truncated;

  /** See {@code RegionReport.bounds}. Those of records that have left since are taken out. */
  private List<Double> bounds = List.of();

  /** The floor of the last pass, if the shards hold nothing over it. */
  private double reached;

  /** How wide a survey's beam may grow once it has something to show. */
  private int effort = Beam.ORDINARY;

  private boolean groupsFirst;
  private boolean exhausted;

  LadderNominator(BankView view, long term, Forecast forecast) {
    this.view = view;
    this.forecast = forecast;
    tree = new NodeTree(view, term);
  }

  @Override
  public Nominees nominate(Survey survey) {
    if (exhausted) {
      return new Nominees(List.of(), false, 0);
    }
    if (groupsFirst != survey.getGroupsFirst()) {
      groupsFirst = survey.getGroupsFirst();
      reached = 0;
      if (groupsFirst && tree.rest() < Double.POSITIVE_INFINITY) {
        gather(survey);
      }
    }
    Beam beam =
        new Beam(
            survey.getWanted(),
            view.shards().groups(),
            survey.getFloor() > view.cutoff().score() || survey.getSteady());
    while (true) {
      Optional<Nominees> nominees = pass(survey, beam);
      if (nominees.isPresent()) {
        return nominees.get();
      }
    }
  }

  /**
   * Sets records aside for as long as many of them join groups, which costs no search. All banks do
   * that in one round, where each would otherwise keep the others waiting in a round of its own.
   */
  private void gather(Survey survey) {
    double floor = Math.max(lowest(survey), tree.rest() / STRIDE);
    for (int beam = FIRST_GATHERING;
        tree.rest() >= floor;
        beam = Math.min(Beam.MAX, Beam.WIDENING * beam)) {
      RegionReport before = report();
      climb(floor, beam);
      var _ = refine(Refine.newBuilder().setFloor(floor).setWanted(survey.getWanted()));
      if (!roomy()
          || RARE * (report().getJoined() - before.getJoined())
              < report().getReceived() - before.getReceived()) {
        return;
      }
    }
    reached = floor;
  }

  private double lowest(Survey survey) {
    return Math.max(view.cutoff().score(), survey.getFloor());
  }

  private boolean roomy() {
    return report().getFullest() * view.schema().size() < MAX_REGION_VALUES;
  }

  /** The shards climb and then the regions refine. Empty if another pass is needed. */
  private Optional<Nominees> pass(Survey survey, Beam beam) {
    double lowest = lowest(survey);
    double goal = Math.max(lowest, bar(survey, beam.place()));
    // A wide beam that runs out of groups would drag all the ordinary records up the ladder.
    double floor =
        groupsFirst && tree.rest() < Double.POSITIVE_INFINITY
            ? Math.max(goal, tree.rest() / STRIDE)
            : goal;
    boolean roomy = roomy();
    boolean climbing = roomy && tree.rest() >= floor;
    if (climbing) {
      climb(floor, beam.climb());
    }
    // Records that join groups cost next to nothing, however many they are.
    boolean absorbed = groupsFirst && 2 * report().getJoined() > report().getReceived();
    boolean spent = !roomy || beam.stalled() || (beam.width() > effort && !absorbed);
    // Dear steps wait until the shards hold nothing better, or most would go to records that are
    // overtaken.
    boolean readying = spent || tree.rest() < goal;
    double rest =
        refine(
            Refine.newBuilder()
                .setFloor(spent ? lowest : floor)
                .setGroupsFill(survey.getGroupsFill())
                .setBreadth(
                    beam.breadth(
                        spent
                            || (survey.getGroupsFill()
                                && Offer.isUnordered(report().getFrontier()))))
                .setDepth(readying ? beam.depth(spent) : 0)
                .setWanted(survey.getWanted()));
    reached = readying && !spent ? floor : 0;

    double frontier = Math.max(rest, report().getFrontier());
    if (frontier < lowest
        // One unordered offer is as good as another.
        || (offers.size() == survey.getWanted()
            && Offer.blurred(offers.getLast().priority()) >= Offer.blurred(frontier))
        || ((spent || (readying && enoughGroups(survey, beam, frontier))) && !offers.isEmpty())) {
      return Optional.of(finish(rest, spent));
    }
    if (readying) {
      beam.deepen();
    }
    if (rest >= floor || (!climbing && report().getFrontier() >= floor)) {
      beam.widen();
    } else if (floor > goal) {
      beam.narrow();
    }
    return Optional.empty();
  }

  /** Other banks' groups fill the batch, so one that has few needn't look further. */
  private static boolean enoughGroups(Survey survey, Beam beam, double frontier) {
    return survey.getGroupsFill() && (beam.deepened() || !Offer.isUnordered(frontier));
  }

  private RegionReport report() {
    return last.getReport();
  }

  /** The bound that this survey's offers are likely to stay above, or 0. */
  private double bar(Survey survey, int place) {
    if (reached > 0 && (survey.getGroupsFill() || Offer.isUnordered(report().getFrontier()))) {
      // The waiting groups fill the batch.
      return reached;
    }
    if (survey.getSteady() || bounds.isEmpty()) {
      return 0;
    }
    return place < bounds.size() ? bounds.get(place) : truncated ? bounds.getLast() : 0;
  }

  /** Records move to other nodes, and wait for each other, only where there are tight groups. */
  private boolean gathers() {
    return groupsFirst || RARE * report().getTight() > report().getProbed();
  }

  private void climb(double floor, int beam) {
    if (view.shards().groups() > 1 && gathers()) {
      tree.divide(floor);
    }
    tree.climb(floor, beam);
  }

  /** Returns the highest bound that was still on a shard. */
  private double refine(Refine.Builder order) {
    NodeTree.Standing standing =
        tree.refine(
            order
                .setGroupsFirst(groupsFirst)
                .setGather(gathers())
                .setSeed(view.bank().hashCode())
                .build());
    last = standing.reply();
    offers = Offer.places(Offer.from(report().getOffers()), order.getWanted());
    bounds = report().getBoundsList();
    truncated = bounds.size() == Offer.boundsFor(order.getWanted());
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            String.format(
                Locale.ROOT,
                "%s: floor %.4g, breadth %d, depth %d, rest %.4g, frontier %.4g, offers %d of %d, open %d of %d, fullest %d, joined %d, probed %d, tight %d",
                view.bank(),
                order.getFloor(),
                order.getBreadth(),
                order.getDepth(),
                standing.rest(),
                report().getFrontier(),
                offers.size(),
                order.getWanted(),
                report().getOpen(),
                report().getReceived(),
                report().getFullest(),
                report().getJoined(),
                report().getProbed(),
                report().getTight()));
    return standing.rest();
  }

  private Nominees finish(double rest, boolean spent) {
    if (spent && view.cutoff().score() > 0 && !forecast.crowded()) {
      effort = Math.min(Beam.MAX, Beam.WIDENING * effort);
    }
    boolean onShards = rest >= view.cutoff().score();
    exhausted = report().getOpen() == 0 && !onShards;
    return new Nominees(
        offers, onShards || report().getOpen() > offers.stream().distinct().count(), reached);
  }

  @Override
  public void disclosed(int count) {
    long ordered =
        offers.stream().limit(count).filter(offer -> !(groupsFirst && offer.group())).count();
    bounds = bounds.subList((int) Math.min(ordered, bounds.size()), bounds.size());
  }

  @Override
  public List<double[]> measure(Measure measure) {
    SearchCosts costs = tree.costs();
    int cells = measure.getExhaustive() ? 0 : costs.foreignCells(measure.getDepth());
    return tree.measure(
        NodeMeasure.newBuilder()
            .setKind(view.search().probing(cells).setMeasured(true))
            .setMeasure(measure)
            .build());
  }

  @Override
  public List<Float> costs() {
    SearchCosts costs = tree.costs();
    return IntStream.rangeClosed(0, SearchCosts.DEEPEST + 1)
        .mapToObj(
            depth ->
                (float)
                    (costs.groups()
                        * (depth > SearchCosts.DEEPEST
                            ? costs.exact()
                            : SearchCosts.probe(costs.foreignCells(depth)))))
        .toList();
  }

  @Override
  public Tallies tallies() {
    return new Tallies().addAll(last.getRungsList());
  }
}
