package aloof.solve.bank;

import aloof.proto.Guidance;
import aloof.proto.Measure;
import aloof.proto.NodeMeasure;
import aloof.proto.Refine;
import aloof.proto.RegionReport;
import aloof.proto.ShardReply;
import aloof.solve.plan.SearchCosts;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.RunHeap;
import aloof.solve.protocol.Tallies;
import aloof.solve.region.RegionMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The bound ladder at a gateway, which only sets the pace. The nodes work best bound first and down
 * to the floor, in passes that widen for as long as they fall short of it. So the floor has risen
 * to about the final cut-off before the bulk of the records is touched.
 */
final class LadderNominator implements Nominator {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  /**
   * A region of this many values takes no more until disclosures have made room. With their records
   * they take at most a third of the run's heap.
   */
  private static final long MAX_REGION_VALUES = Math.min(48 << 20, RunHeap.BYTES / 64);

  /** The most records that a shard sets aside in one pass. */
  private static final int MAX_BEAM = 1 << 17;

  private static final int WIDENING = 4;

  /**
   * Past this width of a pass, the bounds on the shards are too loose to keep the offers waiting.
   */
  private static final int WIDE = WIDENING * WIDENING;

  /** Regions gather tight groups once one probed record in this many lies in one. */
  private static final int RARE = 8;

  private final BankView view;
  private final Forecast forecast;
  private final NodeTree tree;

  /** From the last pass. */
  private volatile ShardReply last = ShardReply.getDefaultInstance();

  // As multiples of the narrowest: the records that climb and are probed for, and those readied.
  private int width;
  private int depth = 1;

  /** A climb for the next pass that began during the last. */
  private Optional<CompletableFuture<Boolean>> ahead = Optional.empty();

  /** Where climbing all would settle few, the bank first sees what disclosures achieve. */
  private boolean waiting;

  /** Whether the regions have all the offers that are wanted, and more records would only wait. */
  private boolean stocked;

  /** Whether this is the first pass down to a guess, which may prove far too low. */
  private boolean guessed;

  LadderNominator(BankView view, long term, Forecast forecast) {
    this.view = view;
    this.forecast = forecast;
    tree = new NodeTree(view, term);
  }

  @Override
  public Optional<BankProofs> proofs() {
    return Optional.of(new BankProofs(tree, view.k(), view.scheduler()));
  }

  @Override
  public boolean isUnchecked() {
    return tree.isUnchecked();
  }

  @Override
  public void open() {
    var _ = tree.costs();
  }

  @Override
  public Standing pass(Guidance guidance) {

    if (tree.isUnchecked()) {
      return Standing.of(List.of(), true, Double.POSITIVE_INFINITY);
    }
    double floor = Math.max(guidance.getFloor(), view.cutoff().score());
    int sections = view.shards().count();
    int share = Math.ceilDiv(2 * guidance.getWanted(), sections);
    width = last.hasReport() ? width : guidance.hasLastCutoff() ? WIDE : 1;
    // A guess may be far too low, and readying a record costs ten times its probes.
    depth = last.hasReport() ? depth : Math.min(width, WIDENING);
    boolean gathers =
        guidance.getGroupsFirst()
            || isTight()
            || (tree.groups() >= RegionMap.SAMPLE && view.listable() == view.records());
    // Each pass's nominees spare the rest of their groups the way to a region.
    // Two climbs may be under way when a region turns out full.
    long widest = Math.min(MAX_BEAM, MAX_REGION_VALUES / view.schema().size() / 4);
    int beam =
        (int)
            Math.min(
                gathers ? Math.ceilDiv(widest, Math.max(1, tree.climbing(floor))) : widest,
                (waiting ? 1L : width)
                    * Math.max(
                        4 * (guidance.hasLastCutoff() ? 64 : Math.min(sections, 64)), share));
    boolean opening = guidance.getOpening();
    if (gathers) {
      view.shards().bePatient();
    }
    Optional<CompletableFuture<Boolean>> early = ahead;
    ahead = Optional.empty();
    if (early.isPresent()) {
      view.scheduler().join(early.get());
    } else if (mayClimb(floor)) {
      climb(floor, guidance.getLevel(), beam, gathers);
    }
    // The shards climb on while the regions work, unless these records may yet raise the floor
    // much.
    if (width > WIDE && !opening && mayClimb(floor)) {
      ahead =
          Optional.of(
              view.scheduler()
                  .fork("climb", () -> climb(floor, guidance.getLevel(), beam, gathers)));
    }
    // A stand-in may have come in during the climb.
    if (opening || tree.isUnchecked()) {
      return Standing.of(List.of(), true, Double.POSITIVE_INFINITY);
    }
    int met = view.log().end().verdicts();
    RegionReport before = report();
    guessed = guidance.hasLastCutoff() && !last.hasReport();
    NodeTree.Standing standing =
        tree.refine(order(guidance, floor, share, beam).setGather(gathers).build());
    last = standing.reply();
    if (isBlocked(floor, standing.rest())) {
      // Only disclosures can make room, so now the regions offer whatever they have.
      standing =
          tree.refine(order(guidance, floor, share, beam).setFloor(0).setGather(gathers).build());
      last = standing.reply();
    }

    boolean absorbed =
        4 * (report().getCovered() - before.getCovered())
            > report().getReceived()
                - before.getReceived()
                - (report().getJoined() - before.getJoined());
    return conclude(guidance, floor, standing.rest(), absorbed, met);
  }

  private Refine.Builder order(Guidance guidance, double floor, int share, int beam) {
    // The first offers only bring a floor.
    boolean first = floor == 0 && view.log().end().candidates() == 0;
    // A group's outermost members arrive first and make poor nominees, so a few groups are waited
    // for.
    boolean pouring =
        guidance.getGroupsFirst()
            && tree.rest() >= floor
            && isRoomy()
            && report().getReceived() + tree.coming() < MAX_BEAM;
    return Refine.newBuilder()
        .setFloor(floor)
        .setLevel(guidance.getLevel())
        .setBreadth(first ? Math.min(2 * beam, 4 * (share + 4)) : 2 * beam)
        .setDepth((int) Math.min(MAX_BEAM, (long) depth * (share + 4)))
        .setWanted(guidance.getWanted())
        .setGroupsFirst(guidance.getGroupsFirst())
        .setThorough(guidance.getThorough())
        .setPouring(pouring);
  }

  /**
   * {@code absorbed} says that many of the pass's nominees were settled at home, with their groups.
   */
  private Standing conclude(
      Guidance guidance, double floor, double rest, boolean absorbed, int met) {
    List<Offer> offers = Offer.from(report().getOffers());
    boolean full = offers.size() == guidance.getWanted();
    boolean wasStocked = stocked;
    boolean nominees = full && guidance.getGroupsFirst() && offers.getLast().group();
    stocked = nominees ? !absorbed : full && report().getFrontier() >= rest;
    boolean climbing = rest >= floor && isRoomy() && !stocked;
    boolean readying =
        report().getFrontier() >= 0
            && !(full
                && (guidance.getGroupsFirst()
                    || offers.getLast().bound() >= report().getFrontier()));
    boolean loose = width > WIDE || !isRoomy();
    waiting =
        loose
            && !absorbed
            && 2 * offers.size() > guidance.getWanted()
            && (view.cutoff().score() == 0 || forecast.crowded());
    // Without a floor, the next pass would likely go far too deep. These offers bring one.
    boolean resting = waiting || !(climbing || readying) || (full && floor == 0);
    // The first groups' verdicts show whether their order matters at all.
    boolean scouting = isTight() && view.log().end().candidates() == 0;
    double frontier = loose || scouting ? -1 : Math.max(rest, report().getFrontier());
    if (!climbing && !readying) {
      width = stocked ? Math.max(1, width / 2) : 1;
      depth = Math.max(1, depth / 2);
    } else if (!waiting) {
      // A pass can't be taken back, and with offers in hand there is no hurry.
      width =
          Math.min(MAX_BEAM, (wasStocked || (full && guessed) ? 1 : full ? 2 : WIDENING) * width);
      depth =
          readying && (!climbing || (loose && !absorbed))
              ? Math.min(MAX_BEAM, WIDENING * depth)
              : Math.max(1, depth / WIDENING);
    }
    LOG.log(
        System.Logger.Level.DEBUG,
        () ->
            String.format(
                Locale.ROOT,
                "%s: floor %.5g, rest %.5g, frontier %.5g, offers %d of %d, received %d, fullest %d, joined %d, covered %d, probed %d, tight %d, next width %d, depth %d%s",
                view.bank(),
                floor,
                rest,
                report().getFrontier(),
                offers.size(),
                guidance.getWanted(),
                report().getReceived(),
                report().getFullest(),
                report().getJoined(),
                report().getCovered(),
                report().getProbed(),
                report().getTight(),
                width,
                depth,
                resting ? ", resting" : ""));
    double highest = Math.max(rest < view.cutoff().score() ? -1 : rest, report().getHighest());
    long groups = offers.stream().filter(Offer::group).count();
    if (guidance.getGroupsFirst() && !Offer.areFew(groups, guidance.getWanted())) {
      // The regions have left their lone records for later.
      frontier = highest;
    }
    // The cut-off says nothing of the pace while tight groups fill the batches. A sparing rerun
    // spends nothing, and would withhold a spot check's records as if it needed them.
    if ((!offers.isEmpty() || climbing)
        && !guidance.getSparing()
        && !(guidance.getGroupsFirst() && (absorbed || 2 * groups > offers.size()))) {
      forecast.observe(view.verdicts().own());
      forecast.check(guidance.getSenders());
    }
    return new Standing(
        forecast.withSpotCheck(offers, guidance.getWanted()),
        resting,
        full && !guidance.getGroupsFirst()
            ? Math.max(frontier, offers.getLast().bound())
            : frontier,
        highest,
        report().getLone(),
        report().getGrouped(),
        met);
  }

  /** Whether records over the floor wait for a region that is full of records under it. */
  private boolean isBlocked(double floor, double rest) {
    return !isRoomy()
        && rest >= floor
        && report().getFrontier() < 0
        && Offer.from(report().getOffers()).isEmpty();
  }

  private boolean mayClimb(double floor) {
    return !waiting && !stocked && isRoomy() && tree.rest() >= floor;
  }

  private boolean climb(double floor, double level, int beam, boolean gathers) {
    if (gathers && view.shards().count() > 1) {
      tree.divide(floor);
    }
    tree.climb(floor, level, beam);
    return true;
  }

  private boolean isTight() {
    return RARE * report().getTight() > report().getProbed();
  }

  private RegionReport report() {
    return last.getReport();
  }

  private boolean isRoomy() {
    return report().getFullest() * view.schema().size() < MAX_REGION_VALUES;
  }

  @Override
  public List<double[]> measure(Measure measure) {
    SearchCosts costs = tree.costs();
    boolean members = measure.getMembers();
    int cells =
        measure.getExhaustive()
            ? 0
            : members ? SearchCosts.memberCells(view.k()) : costs.foreignCells(measure.getDepth());
    return tree.measure(
        NodeMeasure.newBuilder()
            .setKind(view.search().probing(cells).setMembers(members))
            .setMeasure(measure)
            .build());
  }

  @Override
  public List<Float> costs() {
    SearchCosts costs = tree.costs();
    return IntStream.rangeClosed(0, SearchCosts.EXACT)
        .mapToObj(
            depth ->
                (float)
                    (costs.sections()
                        * (depth == SearchCosts.EXACT
                            ? costs.exact()
                            : costs.probe(costs.foreignCells(depth)))))
        .toList();
  }

  @Override
  public Tallies tallies() {
    return new Tallies().addAll(last.getRungsList());
  }
}
