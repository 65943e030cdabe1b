package aloof.solve.bank;

import aloof.index.search.Covers;
import aloof.index.search.Search;
import aloof.kernel.FilteredPoints;
import aloof.model.Squares;
import aloof.proto.Adoptions;
import aloof.proto.Batch;
import aloof.proto.Citation;
import aloof.proto.Claim;
import aloof.proto.Hint;
import aloof.proto.Question;
import aloof.proto.ShardRequest;
import aloof.solve.proof.Reuse;
import aloof.solve.proof.Rings;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Rung;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a wave leaves behind. For later waves, it shows all banks the candidates that can settle
 * others. For later runs, it has the nodes keep proofs for the records that were dear to settle,
 * and hints for those with scores. A bank that misses any only works more. For one thread at a
 * time.
 */
final class Keepsakes {
  /** A candidate is worth showing if so many of its neighbors at home were open too. */
  private static final int COMPANY = 2;

  /** In a thin window it takes one of so many. Two are there by chance, and then settle little. */
  private static final int THIN_COMPANY = 8;

  private final BankView view;
  private final Question question;
  private final int k;
  private final int batchLimit;
  private final Ring ring;
  private final Contenders contenders;
  private final Published published;

  // By token.
  private final BitSet claimed = new BitSet();
  private final BitSet weighed = new BitSet();
  private final BitSet worthy = new BitSet();
  private final BitSet shown = new BitSet();
  private final BitSet hinted = new BitSet();

  /** Those that have a proof, and were on a list when they got their hint. */
  private final BitSet listed = new BitSet();

  // What the bank's own nodes are yet to get.
  private final List<Search.Query> queries = new ArrayList<>();
  private final List<Claim> claims = new ArrayList<>();
  private final List<Contender> citing = new ArrayList<>();

  // How many candidates had been shown when it last cited, and when it last flushed.
  private int cited;
  private int flushed;

  /** That of the last proof that no other site hears of. */
  private long handle;

  Keepsakes(
      BankView view, Question question, Ring ring, Contenders contenders, Published published) {
    this.view = view;
    this.question = question;
    this.ring = ring;
    this.contenders = contenders;
    this.published = published;
    k = view.k();
    batchLimit = Codec.batchLimit(view.schema().size(), k);
    handle = -(view.scheduler().randomLong() >>> 3);
  }

  /**
   * Has the candidates shown anew: to a hub that knows none, or to a gateway that may have lost
   * some.
   */
  void restart() {
    shown.clear();
  }

  /** Has a candidate scored, and then shown again. */
  void want(Contender one) {
    if (!one.wanted) {
      one.wanted = true;
      worthy.set(one.token);
      shown.clear(one.token);
    }
  }

  /** For records that never left. Only those that took an exact search get a proof. */
  void settledAtHome(List<Contender> records) {
    double cutoff = view.cutoff().score();
    for (Contender one : Reuse.servesAgain(question) ? records : List.<Contender>of()) {
      if (one.seen > 0 && (one.by == Rung.FOREIGN || one.by == Rung.TRIANGLE)) {
        citing.add(one);
      }
      // Others' runs may go down to any floor, and nothing limits what they would keep.
      if (one.by == Rung.EXACT && !question.getAside()) {
        Rings rings = Rings.around(one.home, 0, cutoff, false);
        if (rings.bound() <= cutoff) {
          add(one, Claim.newBuilder().setHandle(--handle).addAllRingSteps(rings.pack()));
        }
      }
    }
  }

  /** For a full gateway: the settled records go now, and don't wait for more to cite. */
  void makeRoom() {
    settledAtHome(contenders.sweep());
    cite();
  }

  private void add(Contender one, Claim.Builder claim) {
    queries.add(new Search.Query(one.point, 0));
    claims.add(claim.setId(one.id.bytes()).build());
  }

  /**
   * The next candidates whose proofs the hub is to draw up, which alone has their distances.
   *
   * @param share of those without company, how many are shown too
   */
  Optional<Cascade.Parcel> next(double share) {
    double cutoff = view.cutoff().score();
    return parcel(Batch.Purpose.COVER, unclaimed(one -> one.exact && one.isCenter(k, cutoff)))
        .or(() -> parcel(Batch.Purpose.SHOW, unshown(share)))
        .or(
            () ->
                parcel(
                    Batch.Purpose.PROVE,
                    unclaimed(
                        one ->
                            Reuse.servesAgain(question)
                                && contenders.isSettled(one)
                                && (one.exact || one.bound < Cascade.deep(cutoff)))));
  }

  private Optional<Cascade.Parcel> parcel(Batch.Purpose purpose, List<Contender> records) {
    if (purpose == Batch.Purpose.COVER) {
      records.forEach(one -> shown.set(one.token));
    }
    var batch = Batch.newBuilder().setPurpose(purpose).setGoal(view.cutoff().score());
    return records.isEmpty() ? Optional.empty() : Optional.of(new Cascade.Parcel(records, batch));
  }

  /** All of one rung, since their witnesses lie in the same banks. */
  private List<Contender> unclaimed(Predicate<Contender> due) {
    List<Contender> all =
        contenders.left.stream()
            .filter(one -> !claimed.get(one.token) && one.isAbroad() && due.test(one))
            .toList();
    List<Contender> chosen =
        all.stream().filter(one -> one.step == all.getFirst().step).limit(batchLimit).toList();
    chosen.forEach(one -> claimed.set(one.token));
    return chosen;
  }

  private List<Contender> unshown(double share) {
    List<Contender> unshown =
        contenders.left.stream().filter(one -> one.isAbroad() && !shown.get(one.token)).toList();
    List<Contender> fresh = unshown.stream().filter(one -> !weighed.get(one.token)).toList();
    fresh.forEach(one -> weighed.set(one.token));
    if (share < 1 && !fresh.isEmpty() && view.neighborhood().passesVerdictsOn()) {
      withCompany(fresh).forEach(one -> worthy.set(one.token));
    }
    List<Contender> chosen =
        unshown.stream()
            .filter(
                one ->
                    worthy.get(one.token)
                        || Integer.toUnsignedLong(one.shuffled) < (long) (share * 0x1p32))
            .limit(batchLimit)
            .toList();
    chosen.forEach(one -> shown.set(one.token));
    return chosen;
  }

  /**
   * Around these, the other banks are likely to have open records too. Few of a day's candidates
   * have any, since nearly all their neighbors are from other days.
   */
  private List<Contender> withCompany(List<Contender> candidates) {
    FilteredPoints points = new FilteredPoints();
    Stream.concat(contenders.left.stream(), contenders.open().filter(Contender::isReady))
        .limit(Candidates.window(view.schema().size()))
        .forEach(one -> points.add(one.point));
    int enough = Chooser.isThin(view) ? Math.max(COMPANY, k / THIN_COMPANY) : COMPANY;
    List<Company> all = candidates.stream().map(one -> new Company(one, k, enough)).toList();
    points.within(all, 0, points.size());
    return all.stream().filter(Company::isEnough).map(company -> company.one).toList();
  }

  private static final class Company implements FilteredPoints.Query {
    final Contender one;
    private final double radius;
    private final int enough;

    /** With itself. */
    private int count;

    Company(Contender one, int k, int enough) {
      this.enough = enough;
      this.one = one;
      radius = Squares.radius(one.home, k);
    }

    boolean isEnough() {
      return count > enough;
    }

    @Override
    public double[] point() {
      return one.point;
    }

    @Override
    public double limit() {
      return isEnough() ? 0 : radius;
    }

    @Override
    public void visit(int place, double square) {
      count++;
    }
  }

  /** Takes one of the hub's claims. */
  void take(Contender one, Claim claim) {
    if (claim.getHandle() == 0 || (claim.getPassing() && claim.getRingStepsCount() == 0)) {
      if (keepsHints() && one.exact && claimed.get(one.token)) {
        // Without a proof it must leave again whenever its bound at home is open.
        hinted.set(one.token);
        hint(one, Covers.up(one.boundAtLeaving));
      }
      return;
    }
    Claim.Builder own = claim.toBuilder();
    if (keepsHints() && one.exact && claim.getRingStepsCount() > 0) {
      // Only one of some equal records can settle the ties around them, so that must come again.
      // One that ties the cut-off needn't, once it is off the list and a proof settles it.
      boolean off = contenders.isSettled(one);
      listed.set(one.token, !off && !claim.getTwins());
      own.getHintBuilder()
          .setGroup(claim.getTwins())
          .setWorth(
              claim.getTwins()
                  ? Covers.up(2 * k * one.reach(k))
                  : off ? Math.nextDown((float) one.bound) : Covers.up(one.bound));
      hinted.set(one.token);
    }
    add(one, own);
  }

  private void hint(Contender one, float worth) {
    add(one, Claim.newBuilder().setPassing(true).setHint(Hint.newBuilder().setWorth(worth)));
  }

  /** Without some banks, scores are higher than the next run's. */
  private boolean keepsHints() {
    return Reuse.servesAgain(question) && question.getWithoutCount() == 0;
  }

  /** Returns once the nodes have all that is due. */
  void flush() {
    for (Contender one : keepsHints() ? contenders.left : List.<Contender>of()) {
      if (one.exact && !hinted.get(one.token)) {
        hinted.set(one.token);
        hint(one, Covers.up(one.bound));
      } else if (listed.get(one.token) && contenders.isSettled(one)) {
        listed.clear(one.token);
        hint(one, Math.nextDown((float) one.bound));
      }
    }
    ring.claim(
        List.copyOf(queries), List.copyOf(claims), view.search().exhaustive(), 0, ring.size());
    queries.clear();
    claims.clear();
    int now = published.size();
    int window = Candidates.window(view.schema().size());
    // A wave without candidates comes before every end at a limit.
    if (citing.isEmpty() || now == flushed || now > Math.max(window / 2, cited + window / 4)) {
      cite();
    }
    flushed = now;
  }

  /**
   * A record has just enough candidates around it when it is settled, and far too few if one
   * verdict did that. So it waits for more to cite: until the run's end, unless the window may drop
   * some.
   */
  void cite() {
    cited = published.size();
    for (List<Citation> part :
        Lists.partition(published.cite(citing), Math.ceilDiv(batchLimit, 3))) {
      var _ =
          ring.everywhere(
              ShardRequest.newBuilder().setAdopt(Adoptions.newBuilder().addAllCitations(part)));
    }
    citing.clear();
  }
}
