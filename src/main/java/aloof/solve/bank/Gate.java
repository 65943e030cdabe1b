package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.Trail;
import aloof.proto.Wave;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidates;
import aloof.task.SerialQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Lets a run's records out of the bank: each is logged first, within the limits and the credit. The
 * log is also the queue, so whoever takes over sends the same records again, and no others until
 * those have verdicts. For one thread at a time.
 */
final class Gate {
  /** The credit of a first wave for each of the bank's places, of which it has at least five. */
  private static final int FIRST_CREDIT = 20;

  private static final int LEAST_PLACES = 5;

  /** That of a later wave for each record with a verdict. */
  private static final int LATER_CREDIT = 8;

  /** The last records of a wave are the likeliest to be needless, so none takes all the room. */
  private static final int SHARES = 3;

  /** For each place on the lists. A run lets out a few more equal records than it lists. */
  private static final int EQUAL_HINTS = 8;

  private final BankView view;
  private final Question question;
  private final long run;
  private final DisclosureLog log;
  private final RunTokens tokens;
  private final Contenders contenders;

  /** The runs of a bank read its room and use it one at a time. */
  private final SerialQueue turns;

  /** For each length of the log, a digest of its records' values. */
  private final LongArrayList trail = LongArrayList.from(0);

  private @Nullable Set<RecordId> sentEarlier;
  private double withheld = -1;
  private String limit = "";

  Gate(
      BankView view,
      Question question,
      DisclosureLog log,
      RunTokens tokens,
      Contenders contenders,
      SerialQueue turns) {
    this.view = view;
    this.question = question;
    this.log = log;
    this.tokens = tokens;
    this.contenders = contenders;
    this.turns = turns;
    run = question.getRun();
  }

  DisclosureLog.Room room() {
    log.narrow(run, view.listable());
    return log.room(run, view.records());
  }

  /** Takes in what the log has beyond the records that this gateway knows to have left. */
  void catchUp(int atLeast) {
    List<RecordId> logged = tokens.atLeast(atLeast);
    List<RecordId> unknown = List.copyOf(logged.subList(contenders.left.size(), logged.size()));
    Map<RecordId, Bounded> stored =
        fetch(unknown.stream().filter(id -> contenders.find(id).isEmpty()).toList());
    for (RecordId id : unknown) {
      Contender one =
          contenders
              .find(id)
              .or(() -> Optional.ofNullable(stored.get(id)).map(contenders::summon))
              .orElseThrow(RunTokens.Lost::new);
      contenders.leave(one);
      trail.add(31 * trail.get(one.token) + Candidates.print(one.point));
    }
  }

  private Map<RecordId, Bounded> fetch(List<RecordId> ids) {
    return Maps.uniqueIndex(view.fetch(Lists.transform(ids, RecordId::bytes)), Bounded::id);
  }

  Trail trail(RunKey key) {
    return key.closeTrail(contenders.left.size(), trail.get(contenders.left.size()));
  }

  /** Another copy of the bank may have logged other records in the same places. */
  void check(Trail theirs, RunKey key) {
    catchUp(theirs.getLength());
    if (key.open(theirs) != trail.get(theirs.getLength())) {
      throw new RunTokens.Lost();
    }
  }

  /** The highest bound that the last release kept back, or -1. */
  double withheld() {
    return withheld;
  }

  /** The limit that did so, if it was one. */
  String limit() {
    return limit;
  }

  /** Whether the wave's care lets a record leave. */
  boolean allows(Contender one, Wave wave) {
    return switch (wave.getCare()) {
      case CONFINED, RECALLING -> sentEarlier(wave).contains(one.id) && !isNew(one);
      case SPARING -> !isNew(one);
      case NONE, UNRECOGNIZED -> true;
    };
  }

  /** Whether a record is ready, and the wave's care or a limit may be why it hasn't left. */
  boolean keepsBack(Contender one, Wave wave) {
    return one.isReady() && (!limit.isEmpty() || !allows(one, wave));
  }

  /** Whether the last release lacked room, or a recall would beside an earlier list. */
  boolean isCramped(Wave wave) {
    return withheld >= 0
        || (wave.getYields()
            && wave.getCare() == Wave.Care.CONFINED
            && unsent(wave).filter(id -> !log.isFree(run, id)).count()
                > Math.max(0, spare(room(), wave)));
  }

  private Stream<RecordId> unsent(Wave wave) {
    return sentEarlier(wave).stream().filter(id -> !tokens.isLogged(id));
  }

  /** How many records left for the last like list, on another snapshot. */
  int usual(Wave wave) {
    return wave.getEarlierRun() == 0 || wave.getRepeats() ? 0 : sentEarlier(wave).size();
  }

  private Set<RecordId> sentEarlier(Wave wave) {
    if (sentEarlier == null) {
      sentEarlier = new LinkedHashSet<>(log.ids(wave.getEarlierRun()));
    }
    return sentEarlier;
  }

  private boolean isNew(Contender one) {
    return isNew(one.candidate());
  }

  private boolean isNew(DisclosureLog.Candidate candidate) {
    return log.isNew(run, candidate.id(), candidate.fingerprint());
  }

  private boolean takesRoom(Contender one) {
    return isNew(one) || !log.isFree(run, one.id);
  }

  /** Whether a record that has left lacks a verdict. No other leaves until it has one. */
  boolean isOwed() {
    return contenders.left.stream().anyMatch(one -> !one.judged);
  }

  /** The most new records in a wave. */
  long credit(Wave wave) {
    double places =
        question.getPerBank()
            + question.getTop() * Math.min(1, (double) view.records() / wave.getRecords());
    return Math.max(
        (long) (FIRST_CREDIT * Math.max(LEAST_PLACES, places)),
        LATER_CREDIT * contenders.left.stream().filter(one -> one.judged).count());
  }

  /** Logs the first of some records, as far as the credit and the limits allow. */
  void release(List<Contender> drawn, Wave wave) {
    List<Contender> due = prefix(drawn, this::isNew, credit(wave));
    withheld = -1;
    limit = "";
    if (!due.isEmpty()) {
      var _ = turns.take(() -> log(due, wave));
    }
  }

  private boolean log(List<Contender> due, Wave wave) {
    DisclosureLog.Room room = room();
    List<Contender> chosen =
        prefix(
            prefix(due, this::takesRoom, Math.max(1, room.again() / SHARES)),
            this::isNew,
            Math.max(1, room.fresh() / SHARES));
    if (wave.getYields()) {
      List<Contender> within = prefix(chosen, this::takesRoom, spare(room, wave));
      withheld = within.size() < chosen.size() ? chosen.get(within.size()).bound : -1;
      chosen = within;
    }
    int logged = record(chosen);
    if (logged < chosen.size()) {
      withheld = chosen.get(logged).bound;
      DisclosureLog.Room full = room();
      limit = full.limit();
      // A limit has no room left, so only a record that takes none of it may still fit.
      Predicate<Contender> needsRoom = full.again() > 0 ? this::isNew : this::takesRoom;
      var _ = record(due.stream().skip(logged + 1L).filter(needsRoom.negate()).toList());
    }
    return true;
  }

  /** What a list may take while an earlier one of its group is running. */
  private static long spare(DisclosureLog.Room room, Wave wave) {
    return room.again() - Math.max(room.most() / 2, wave.getEarlierPlaces());
  }

  private int record(List<Contender> records) {
    int logged =
        records.isEmpty()
            ? 0
            : log.record(run, Lists.transform(records, Contender::candidate), view.records());
    catchUp(0);
    return logged;
  }

  /**
   * Logs the last like run's candidates whose hints reach a score. None is new, so they need no
   * credit. They may take half of the room, since a few will turn out needless.
   */
  void recall(double least, Wave wave) {
    List<ShardReply> replies = view.shards().askAll(ShardRequest.newBuilder().setRecall(least));
    Map<RecordId, Float> worths = new HashMap<>();
    replies.stream()
        .flatMap(reply -> reply.getHintsList().stream())
        .forEach(hint -> worths.put(new RecordId(hint.getName()), hint.getWorth()));
    Multiset<Long> equal = HashMultiset.create();
    int equals = EQUAL_HINTS * (question.getTop() + question.getPerBank());
    again(
        replies.stream()
            .flatMap(reply -> Bounded.from(reply.getItems()).stream())
            .distinct()
            .sorted(
                Comparator.comparingDouble((Bounded one) -> -worths.getOrDefault(one.id(), 0f))
                    .thenComparing(Bounded::id))
            .filter(
                one -> wave.getCare() != Wave.Care.CONFINED || sentEarlier(wave).contains(one.id()))
            .filter(one -> equal.add(Candidates.print(one.point()), 1) < equals),
        Math.max(0, wave.getYields() ? spare(room(), wave) : room().most() / 2));
  }

  /**
   * Logs those candidates of the earlier run that can leave again at no cost. A rerun of it logs
   * all if they fit, since together they settled every other record.
   */
  void recallAll(Wave wave) {
    List<RecordId> unsent = unsent(wave).toList();
    List<RecordId> free = unsent.stream().filter(id -> log.isFree(run, id)).toList();
    boolean all = wave.getRepeats() && unsent.size() - free.size() <= room().again();
    again(fetch(all ? unsent : free).values().stream(), Long.MAX_VALUE);
  }

  private void again(Stream<Bounded> records, long most) {
    List<DisclosureLog.Candidate> unchanged =
        records
            .map(one -> DisclosureLog.Candidate.of(one.id(), one.point()))
            .filter(candidate -> !isNew(candidate))
            .limit(most)
            .toList();
    if (!unchanged.isEmpty()) {
      var _ = turns.take(() -> log.record(run, unchanged, view.records()));
      catchUp(0);
    }
  }

  /** The first records, with at most so many of some kind. */
  private static List<Contender> prefix(
      List<Contender> records, Predicate<Contender> kind, long most) {
    int count = 0;
    for (long left = most; count < records.size(); count++) {
      if (kind.test(records.get(count)) && --left < 0) {
        break;
      }
    }
    return records.subList(0, count);
  }
}
