package aloof.solve.consortium;

import java.util.List;

/**
 * One list's way down to its cut-off: how deep its banks work, and which offers are due. Both
 * follow the {@link Prediction}, since a record whose bound ends up behind the cut-off was worked
 * on, or has left its bank, for nothing.
 */
final class Descent {
  /**
   * Which offers may leave for this list.
   *
   * @param likely those from this bound up are expected to be needed
   * @param possible those from here up may be
   * @param most how many, in a wide tie
   */
  record Due(double likely, double possible, long most) {}

  /** A part of a list that is too small to matter. */
  private static final int FEW = 8;

  /** Among groups ranks mean little, so there the floor overshoots to this share of the level. */
  private static final double LEAST_STEP = 0.98;

  /** The candidates for each place after which a run no longer counts as ordinary. */
  private static final int TRUSTED = 32;

  final Standings standings;
  private final List<BankLine> banks;
  private final Prediction prediction;
  private final boolean ladder;
  private final int top;
  private double guess;

  // Its candidates without a verdict, and with one.
  private int waiting;
  private int judged;
  private int judgedLone;

  /** The banks go no deeper before verdicts from that depth are in, whatever is predicted. */
  private double limit;

  /**
   * The ranks past {@code top} that are worked for. It doubles whenever the work runs dry short of
   * the cut-off, so a prediction that stays too high costs few exchanges.
   */
  private double slack;

  /** The further ranks by which the floor overshoots when it moves. */
  private double stride;

  /** With a guess: the prediction lacks the records under this, which are still on their shards. */
  private double seenTo;

  private double level;
  private double floor;

  /** Only the ladder predicts. */
  Descent(Standings standings, List<BankLine> banks, boolean ladder) {
    this.standings = standings;
    this.banks = banks;
    this.ladder = ladder;
    top = standings.top;
    prediction = new Prediction();
    slack = handful();
  }

  /** {@code guess} is a little under the likely cut-off, or 0. */
  void beginAt(double guess) {
    this.guess = guess;
    limit = guess;
    floor = guess;
    level = guess;
    seenTo = guess;
  }

  /** Whether the run looks like the one that the guess is from. */
  boolean trustsGuess() {
    return level < 2 * guess && judgedLone < TRUSTED * top;
  }

  /** Bounds under this wait. It is never under the cut-off. */
  double floor() {
    return floor;
  }

  /** The predicted cut-off, or 0. Until the floor has left the guess, that is the least. */
  double level() {
    return floor < guess ? level : Math.max(guess, level);
  }

  /** Where the cut-off is likely to end, or the floor if that is higher. */
  double expected() {
    return Math.max(floor, level);
  }

  /** So few that one more exchange would cost more than their order could save. */
  int handful() {
    return 4 + top / (2 * FEW);
  }

  void surveyed(BankLine bank) {
    prediction.surveyed(bank);
  }

  void disclosed(Pending pending) {
    prediction.disclosed(pending);
    waiting++;
  }

  void judged(Pending pending, boolean first) {
    prediction.judged(pending, first);
    if (first) {
      waiting--;
      judged++;
      judgedLone += pending.candidate.group() ? 0 : 1;
    }
  }

  /**
   * Sets the floor anew.
   *
   * @param parked the highest verdict that isn't exact, or -1
   * @param stocked whether a whole batch of records over the floors is still to leave
   */
  void plan(double parked, GroupTurns groups, boolean stocked) {
    if (groups.goFirst()) {
      prediction.ignoreGroups();
    }
    double highest = Math.max(parked, highest());
    if (ladder
        && (groups.goFirst() || judged >= top)
        && prediction.lowestJudged(top) < Double.POSITIVE_INFINITY) {
      double reached = Prediction.STRIDE * prediction.lowestJudged(top);
      limit = limit == 0 ? reached : Math.min(limit, reached);
    }
    boolean through = isThrough();
    if (through && highest < limit) {
      limit = ladder ? Math.max(0, Prediction.STRIDE * highest) : 0;
    }
    slack *= through && highest < floor && judged >= top ? 2 : 1;
    double frontier = frontier();
    seenTo = Math.min(seenTo, frontier >= 0 ? frontier : Math.max(0, highest));
    level = ladder ? level(top + slack) : 0;
    double stepped =
        !ladder ? 0 : !groups.goOn() ? stepped() : level < floor ? LEAST_STEP * level : level;
    double next = Math.max(limit, through ? Math.min(stepped, highest) : stepped);
    // Working down to a committed list's floor is an ordinary night. Stopping short of it only adds
    // passes, and going past it can wait for a better prediction.
    // With most places taken over the guess, those that are still open there likely take the rest.
    boolean filling =
        floor == guess
            && !(through && highest < floor)
            && FEW * (top - prediction.known(floor)) < top;
    next = trustsGuess() ? Math.min(stocked || filling ? floor : next, guess) : next;
    // A bank's only member of a group looks lone and raises the level, until its group has left.
    boolean holds = groups.goOn() && next > floor;
    floor = Math.max(standings.score(), holds ? floor : next);
  }

  /**
   * A floor for the level. Verdicts that stop at the floor are too high, so the level tends to sink
   * little by little, and each step costs every bank a pass. So the floor overshoots, and twice as
   * far each time that the banks were waiting for it.
   */
  private double stepped() {
    if (level < floor
        && banks.stream()
            .allMatch(
                bank ->
                    bank.survey.getResting()
                        && bank.survey.getHighest() < Double.POSITIVE_INFINITY)) {
      stride = Math.clamp(2 * stride, handful(), 4.0 * top + handful());
    }
    double low = level(top + slack + stride);
    return low <= floor && floor <= level ? floor : low;
  }

  private double highest() {
    return banks.stream().mapToDouble(bank -> bank.survey.getHighest()).max().orElseThrow();
  }

  private double frontier() {
    return banks.stream().mapToDouble(bank -> bank.survey.getFrontier()).max().orElseThrow();
  }

  private double level(double rank) {
    return Math.max(standings.score(), prediction.level(rank, seenTo));
  }

  /** Whether all that has left has its verdict. */
  boolean isThrough() {
    return waiting == 0 && banks.stream().noneMatch(BankLine::isDisclosing);
  }

  Due due() {
    // The more of the list is only predicted, the more room is left for an error.
    double unsure = Math.max(0, top - prediction.known(prediction.level(top)));
    double bar =
        Math.max(
            floor, prediction.level(top - (unsure < top ? unsure / FEW : 0) + slack - handful()));
    long most = Long.MAX_VALUE;
    // A bank's own list always breaks ties, also while its offers are well over the cut-off.
    boolean tied = standings.breaksTies() && bar == standings.score() && highest() <= bar;
    if (tied || (standings.isOpen(bar) && bar == prediction.level(top + slack))) {
      // A wide tie. Only as many go as the list has places left, or a part of those that smaller
      // ids may take.
      long places =
          tied ? (top - standings.reaching(Math.nextUp(bar))) / 4 : top - standings.reaching(bar);
      most = Math.max(handful(), places) - waiting;
    }
    return new Due(Math.max(bar, frontier()), Math.max(floor, frontier()), most);
  }

  /** For when only a few offers were due. */
  void ranDry() {
    slack *= isThrough() && judged >= top ? 2 : 1;
  }
}
