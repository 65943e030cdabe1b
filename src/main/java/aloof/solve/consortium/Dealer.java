package aloof.solve.consortium;

import aloof.proto.Disclose;
import aloof.proto.Guidance;
import aloof.proto.Question;
import aloof.solve.protocol.Credit;
import aloof.solve.protocol.Histogram;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the banks how deep to work and asks for their offers, for the common list and each bank's
 * own. A bank goes by whichever of its two is deeper.
 */
final class Dealer {
  /** More offers would mostly be out of date before their turn. */
  private static final int MOST_WANTED = 8192;

  /**
   * The open records that it may take to fill a place in a batch, since most are settled at home.
   */
  private static final int STOCK = 8;

  /** Some candidates, without a verdict and with one. */
  private static final class Count {
    int waiting;
    int judged;
  }

  private final Question question;
  private final Exchange exchange;
  private final List<BankLine> banks;
  private final Descent common;

  /** By bank. If the question has no such lists, each is the common one. */
  private final List<Descent> own;

  private final Credit credit;
  private final GroupTurns turns = new GroupTurns();
  private final Count lone = new Count();
  private final Count groups = new Count();
  private int hintsWaiting;

  /** Whether records that left before a failover may still lack a verdict. */
  private boolean recovering;

  /** The records over this will fill the next batches, so the banks go no deeper for now. */
  private double enough;

  /** A whole batch of records that are still to leave has bounds over this. */
  private double ahead;

  /**
   * The highest bound that a bank withholds, or 0. No lower offer can raise the cut-off past it, so
   * none leaves: a run that one bank's limit may end must not spend the others' in vain.
   */
  private double withheld;

  /** Whether any bank withholds an offer. */
  private boolean limited;

  Dealer(
      Question question,
      Exchange exchange,
      List<BankLine> banks,
      Descent common,
      List<Descent> own) {
    this.question = question;
    this.exchange = exchange;
    this.banks = banks;
    this.common = common;
    this.own = own;

    credit = new Credit(question, banks.size());
  }

  private Stream<Descent> lists(int bank) {
    return Stream.of(common, own.get(bank)).distinct();
  }

  private double lower(int bank, ToDoubleFunction<Descent> value) {
    return Math.min(value.applyAsDouble(common), value.applyAsDouble(own.get(bank)));
  }

  /** A bank's records under this score are settled. */
  double cutoff(int bank) {
    return lower(bank, list -> list.standings.score());
  }

  /** See {@link Descent#expected}. */
  double expected(int bank) {
    return lower(bank, Descent::expected);
  }

  /** Whether a bank's record with this bound has to be scored, as things stand. */
  boolean isOpen(int bank, double bound) {
    Standings ofBank = own.get(bank).standings;
    return (!ofBank.full() || ofBank.score() < common.standings.score() ? ofBank : common.standings)
        .isOpen(bound);
  }

  /** Whether every floor has come down to its cut-off. */
  boolean isDown() {
    return banks.stream()
        .allMatch(bank -> lower(bank.number, Descent::floor) == cutoff(bank.number));
  }

  /**
   * The bound under which a candidate needs no more work for now. Its first probes are cheap, and
   * inform the level. The dear searches are only for those that then look like entering the list,
   * and wait for the records ahead, unless a limit may keep those from ever leaving. While groups
   * fill the batches the level is far from final.
   */
  double goal(Pending pending) {
    int bank = pending.candidate.source();
    double floor = lower(bank, Descent::floor);
    if (pending.candidate.group() || !isLadder()) {
      return floor;
    }
    return pending.surveyed && !limited
        ? Math.max(ahead, expected(bank))
        : Math.min(floor, lower(bank, Descent::level));
  }

  void surveyed(BankLine bank) {
    lists(bank.number).forEach(list -> list.surveyed(bank));
  }

  void disclosed(Pending pending) {
    lists(pending.candidate.source()).forEach(list -> list.disclosed(pending));
    credit.disclosed(pending.candidate);
    turns.disclosed();
    count(pending).waiting++;
    if (pending.hinted) {
      // Its hint tells what its verdict will.
      hintsWaiting++;
      turns.observe(pending, pending.counted);
    }
  }

  void judged(List<Pending> batch) {
    batch.forEach(this::judged);
    ListMultimap<Descent, Standings.Scored> scores =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    batch.stream()
        .filter(pending -> pending.exact)
        .map(Pending::scored)
        .forEach(scored -> lists(scored.bank()).forEach(list -> scores.put(list, scored)));
    Multimaps.asMap(scores).forEach((list, scored) -> list.standings.admit(scored));
  }

  private void judged(Pending pending) {
    boolean first = !pending.judged;
    pending.judged = true;
    lists(pending.candidate.source()).forEach(list -> list.judged(pending, first));
    pending.counted = pending.bound;
    if (!first) {
      return;
    }
    credit.judged(pending.candidate);
    count(pending).waiting--;
    count(pending).judged++;
    if (pending.hinted) {
      hintsWaiting--;
    } else {
      turns.observe(pending, pending.bound);
    }
  }

  /** See {@link GroupTurns#follow}. */
  void follow(int entries) {
    turns.follow(entries);
  }

  /** See {@link GroupTurns#orphaned}. A window's are just past. */
  void orphaned(int count) {
    turns.orphaned(question.hasWindow() ? 0 : count);
  }

  /**
   * Whether the last run's groups are being judged. Their verdicts will spare most searches at
   * home.
   */
  boolean awaitsGroups() {
    return turns.goFirst() && hintsWaiting > 0 && groups.waiting > 0;
  }

  private Count count(Pending pending) {
    return pending.candidate.group() ? groups : lone;
  }

  private boolean isLadder() {
    return question.getMethod() == Question.Method.LADDER;
  }

  /**
   * Sets the floors anew. {@code parked} gives a bank's highest verdict that isn't exact, or -1.
   */
  void plan(IntToDoubleFunction parked) {
    turns.review();
    ahead = limited ? 0 : Histogram.highestWith((double) size(lone), this::open);
    common.plan(
        IntStream.range(0, banks.size()).mapToDouble(parked).max().orElseThrow(), turns, ahead > 0);
    if (question.getPerBank() > 0) {
      banks.forEach(
          bank -> own.get(bank.number).plan(parked.applyAsDouble(bank.number), turns, ahead > 0));
    }
    long stock = STOCK * size(lone);
    double open = open(enough);
    if (limited || !isLadder()) {
      enough = 0;
    } else if (2 * open < stock || open > 2.0 * stock) {
      enough = Histogram.highestWith((double) stock, this::open);
    }
  }

  /**
   * How many lone records are known to be open at about this bound or over it, and over their
   * floors.
   */
  private double open(double bound) {
    double count = 0;
    for (BankLine bank : banks) {
      // The floor's own bin may hold only records that wait under it.
      double over = Histogram.bound(Histogram.bin(Math.min(floor(bank), Double.MAX_VALUE)) + 1);
      count += (double) bank.lone.applyAsLong(Math.max(bound, over));
    }
    return count;
  }

  Guidance.Builder guidance(BankLine bank) {
    int size =
        isLadder()
            ? (int) Math.min(size(turns.goFirst() ? groups : lone), Integer.MAX_VALUE / 4)
            : roundSize();
    // Twice an even share, so that no bank fills a batch alone until it has shown that it should.
    int wanted =
        Math.min(
            size,
            Math.max(
                2 * bank.lastSent, (turns.goFirst() ? size / 2 : 2 * size / banks.size()) + 4));
    var guidance = Guidance.newBuilder();
    if (question.getPerBank() > 0) {
      own.get(bank.number).standings.addOwnCutoff(guidance);
    }
    return guidance
        .setCutoff(common.standings.cutoff())
        .setFloor(Math.max(lower(bank.number, Descent::floor), enough))
        .setLevel(lower(bank.number, Descent::level))
        .setWanted(
            Math.min(
                wanted,
                isLadder() ? Math.min(MOST_WANTED, exchange.batchLimit()) : exchange.batchLimit()))
        .setGroupsFirst(turns.goFirst())
        .setSenders((int) banks.stream().filter(other -> other.sent > 0).count());
  }

  /** How many of a kind may be without a verdict. Those of one kind say nothing of the other. */
  private long size(Count kind) {
    boolean needed = kind == groups ? turns.goFirst() : common.trustsGuess();
    return credit.limit(needed ? kind.judged : kind.judged / 2);
  }

  /** The other methods go in rounds. An audit's grow by an eighth, as far as an own list needs. */
  private int roundSize() {
    return question.getMethod() == Question.Method.CLASSIC
        ? Credit.classicBatch(question)
        : Math.clamp(lone.judged / 8, question.getTop(), question.getTop() + question.getPerBank());
  }

  /** A batch's worth if more candidates may come without any further verdict, and otherwise 0. */
  long coming() {
    // A bank with a backlog never rests, but sends no more once the credit is spent.
    boolean stuck = recovering && banks.stream().noneMatch(BankLine::isDisclosing);
    return isLadder() && !stuck && !banks.stream().allMatch(BankLine::isResting)
        ? size(turns.goOn() ? groups : lone)
        : 0;
  }

  private long creditLeft() {
    return credit.left() - banks.stream().mapToLong(bank -> bank.grant().getCredit()).sum();
  }

  /**
   * Asks banks for records, as far as the credit goes.
   *
   * @param quiet whether all else has stopped
   * @param goesOn whether the next run will go on from where a limit ends this one
   */
  void deal(boolean quiet, boolean goesOn) {
    Optional<BankLine> withholding = Impasse.withholding(banks);
    limited = withholding.isPresent();
    withheld =
        withholding
            .filter(bank -> !goesOn || bank.survey.getLimit().isEmpty())
            .map(bank -> bank.survey.getWithheld())
            .orElse(0.0);
    List<BankLine> behind = banks.stream().filter(BankLine::hasBacklog).toList();
    recovering = !behind.isEmpty() || (recovering && !common.isThrough());
    if (recovering) {
      // What has left before goes first, so a failover lets out nothing more.
      long each = Math.ceilDiv(creditLeft(), Math.max(1, behind.size()));
      behind.stream()
          .filter(bank -> !bank.isDisclosing() && creditLeft() > 0)
          .forEach(
              bank ->
                  bank.disclose(
                      Disclose.newBuilder()
                          .setCount(exchange.batchLimit())
                          .setCredit((int) Math.min(each, creditLeft()))));
    } else if (isLadder()) {
      if (turns.goFirst()) {
        turns
            .next(banks, this::groupOffers, size(groups), groups.waiting, common.handful())
            .forEach(
                (bank, count) -> grant(bank, count, Disclose.Source.GROUP_OFFERS, floor(bank)));
      }
      // Near a limit, an offer first meets every verdict so far, since any may save it.
      if (!turns.goOn() && (quiet || !Impasse.isNear(banks))) {
        dealInOrder(quiet);
      }
    } else if (quiet) {
      Standings standings = common.standings;
      long room =
          Math.min(
              roundSize(),
              standings.full() ? Long.MAX_VALUE : question.getTop() * 5L / 4 - standings.size());
      grant(best(this::floor).limit(Math.min(room, exchange.batchLimit())).toList(), this::floor);
    }
  }

  private double floor(BankLine bank) {
    return lower(bank.number, Descent::floor);
  }

  private long room() {
    long granted = banks.stream().mapToLong(bank -> bank.grant().getCount()).sum();
    return Math.max(
        0, size(lone) - granted - lone.waiting - (turns.goFirst() ? 0 : groups.waiting));
  }

  private int groupOffers(BankLine bank) {
    return (int)
        IntStream.range(0, bank.survey.getBoundsCount())
            .filter(i -> bank.survey.getGroups(i) && isWanted(bank, i, floor(bank)))
            .count();
  }

  private boolean isWanted(BankLine bank, int offer, double least) {
    double bound = bank.survey.getBounds(offer);
    return bound >= Math.max(least, withheld) && isOpen(bank.number, bound);
  }

  private void dealInOrder(boolean quiet) {
    long room = room();
    // Every batch costs each node of each bank some calls, so a few wait unless no more are coming.
    boolean last = banks.stream().allMatch(BankLine::isResting);
    if (!last && isFew(room)) {
      return;
    }
    Map<Descent, Descent.Due> due = new HashMap<>();
    Function<BankLine, Descent> deeper =
        bank ->
            lists(bank.number)
                .min(
                    Comparator.comparingDouble(
                        list -> due.computeIfAbsent(list, Descent::due).likely()))
                .orElseThrow();
    Function<BankLine, Descent.Due> dueAt =
        deeper.andThen(list -> due.computeIfAbsent(list, Descent::due));
    Function<ToDoubleFunction<BankLine>, List<BankLine>> choose =
        least -> {
          Multiset<Descent> taken = HashMultiset.create();
          Map<BankLine, Descent> lists = Maps.toMap(banks, deeper::apply);
          return best(least)
              .filter(
                  bank ->
                      taken.add(Objects.requireNonNull(lists.get(bank)), 1)
                          < Objects.requireNonNull(due.get(lists.get(bank))).most())
              .limit(room)
              .toList();
        };
    ToDoubleFunction<BankLine> least = bank -> dueAt.apply(bank).likely();
    ToDoubleFunction<BankLine> possible = bank -> dueAt.apply(bank).possible();
    List<BankLine> dealt = choose.apply(least);
    List<BankLine> all = choose.apply(possible);
    if (all.size() <= dealt.size() + common.handful()) {
      dealt = all;
      least = possible;
    }
    if (quiet && dealt.isEmpty()) {
      least = _ -> 0;
      dealt = best(least).limit(common.handful()).toList();
    }
    if (!isFew(dealt.size())) {
      grant(dealt, least);
    } else if (quiet || (last && dealt.size() < room)) {
      dealt.stream().distinct().map(deeper).distinct().forEach(Descent::ranDry);
      grant(dealt, least);
    }
  }

  private boolean isFew(long candidates) {
    return 4 * candidates < size(lone);
  }

  /**
   * The banks of the offers at or over their bounds, best first, one entry for each offer. Ties go
   * in turn.
   */
  private Stream<BankLine> best(ToDoubleFunction<BankLine> least) {
    record Place(BankLine bank, double bound, int rank) {}
    List<Place> places = new ArrayList<>();
    for (BankLine bank : banks) {
      double bar = least.applyAsDouble(bank);
      for (int i = 0; bank.canDisclose() && i < bank.survey.getBoundsCount(); i++) {
        if (isWanted(bank, i, bar)) {
          places.add(new Place(bank, bank.survey.getBounds(i), i));
        }
      }
    }
    return places.stream()
        .sorted(Comparator.comparingDouble(Place::bound).reversed().thenComparingInt(Place::rank))
        .map(Place::bank);
  }

  private void grant(List<BankLine> dealt, ToDoubleFunction<BankLine> least) {
    Multiset<BankLine> counts = LinkedHashMultiset.create(dealt);
    counts.forEachEntry(
        (bank, count) -> grant(bank, count, Disclose.Source.OFFERS, least.applyAsDouble(bank)));
  }

  private void grant(BankLine bank, int count, Disclose.Source source, double least) {
    int allowed = (int) Math.min(count, creditLeft());
    if (allowed > 0) {
      bank.disclose(
          Disclose.newBuilder()
              .setSource(source)
              .setCount(count)
              .setCredit(allowed)
              .setLeast(Math.max(least, withheld)));
    }
  }
}
