package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.model.Squares;
import aloof.model.Unavailable;
import aloof.proto.Disclose;
import aloof.proto.DiscloseReply;
import aloof.proto.Guidance;
import aloof.proto.Hint;
import aloof.proto.News;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Offer;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.IntLongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a run's records out of the bank. Each is logged first, and the coordinator reads the log
 * from a cursor. So a repeated request, a new gateway or a new coordinator gets the same records
 * again, and no others. For one thread at a time.
 */
final class Discloser {
  private static final int SHARES = 3;

  /** For each place on the lists. A run's batches let out a few more than it lists. */
  private static final int EQUAL_HINTS = 8;

  private final BankView view;
  private final long run;
  private final DisclosureLog log;
  private final RunTokens tokens;

  /** What was known of the records that this gateway logged last, which spares reading them. */
  private Map<RecordId, Offer> staged = Map.of();

  private Map<RecordId, Hint> hints = Map.of();
  private int orphanedGroups;

  /** The offers that a limit has forbidden. */
  private final Set<RecordId> forbidden = ConcurrentHashMap.newKeySet();

  /** Of the logged records that this gateway has sent or checked, by token. Guarded by this. */
  private final IntLongHashMap prints = new IntLongHashMap();

  /** The room that was left when a limit last forbade an offer. */
  private volatile DisclosureLog.@Nullable Room full;

  private final Map<Long, Set<RecordId>> sentEarlier = new ConcurrentHashMap<>();
  private volatile boolean scarce;

  Discloser(BankView view, long run, DisclosureLog log, RunTokens tokens) {
    this.view = view;
    this.run = run;
    this.log = log;
    this.tokens = tokens;
  }

  /**
   * Hinted records, with their values, that are live, in the window and have left before as they
   * are.
   */
  record Recalled(List<Offer> offers, Map<RecordId, Hint> hints, int orphanedGroups) {}

  /**
   * They may take half of the room, since a few will turn out needless. A longer list may have left
   * any number of equal ones, of which this bank's {@code places} on the lists need only so many.
   */
  Recalled recall(long room, int places, Guidance guidance) {
    List<ShardReply> replies =
        view.shards().askAll(ShardRequest.newBuilder().setRecall(guidance.getLastCutoff()));
    Map<RecordId, Hint> byId = new HashMap<>();
    Map<RecordId, Offer> found = new LinkedHashMap<>();
    for (ShardReply reply : replies) {
      reply.getHintsList().forEach(hint -> byId.put(new RecordId(hint.getName()), hint));
      Bounded.from(reply.getItems())
          .forEach(record -> found.put(record.id(), Offer.of(record, Squares.NONE, view.k())));
    }
    Multiset<Long> equal = HashMultiset.create();
    return new Recalled(
        found.values().stream()
            .filter(offer -> !isOutside(offer.id(), guidance) && !isNew(offer))
            .filter(
                offer ->
                    equal.add(CandidateLog.print(offer.record().point()), 1) < EQUAL_HINTS * places)
            .sorted(
                Comparator.comparingDouble(
                    offer -> -Objects.requireNonNull(byId.get(offer.id())).getWorth()))
            .limit(room / 2)
            .toList(),
        byId,
        replies.stream().mapToInt(ShardReply::getOrphanedGroups).sum());
  }

  private List<Offer> unchanged(List<RecordId> ids) {
    Map<RecordId, Offer> found = fetch(ids);
    return ids.stream().map(found::get).filter(offer -> offer != null && !isNew(offer)).toList();
  }

  private Map<RecordId, Offer> fetch(List<RecordId> ids) {
    Map<RecordId, Offer> found = new HashMap<>();
    view.fetch(Lists.transform(ids, RecordId::bytes))
        .forEach(record -> found.put(record.id(), Offer.of(record, Squares.NONE, view.k())));
    return found;
  }

  private static DisclosureLog.Candidate candidate(Offer offer) {
    return DisclosureLog.Candidate.of(offer.id(), offer.record().point());
  }

  private boolean isNew(Offer offer) {
    return log.isNew(run, offer.id(), candidate(offer).fingerprint());
  }

  /** Logs the last run's candidates, as far as the limits allow. */
  void add(Recalled recalled) {
    hints = recalled.hints;
    orphanedGroups = recalled.orphanedGroups;
    var _ = stage(recalled.offers);
  }

  /**
   * Logs those candidates of an earlier run that can leave again at no cost. A rerun of it logs all
   * if they fit, since together they settled every other record.
   */
  void addEarlier(long earlier, Guidance guidance) {
    List<RecordId> unsent = log.ids(earlier).stream().filter(id -> !tokens.isLogged(id)).toList();
    List<RecordId> free = unsent.stream().filter(id -> log.isFree(run, id)).toList();
    boolean all =
        earlier == guidance.getRepeatedRun()
            && unsent.size() - free.size() <= log.room(run, view.records()).again();
    var _ = stage(unchanged(all ? unsent : free));
  }

  /** Logs the first offers that a request's credit covers, as far as the limits allow. */
  void add(List<Offer> offers, Disclose request) {
    List<Offer> due = withinCredit(offers, request);
    List<Offer> chosen = withinShare(due);
    int logged = stage(chosen);
    if (logged < chosen.size()) {
      DisclosureLog.Room room = log.room(run, view.records());
      full = room;
      forbidden.add(chosen.get(logged).id());
      // A limit has no room left, so only a record that takes none of it may still fit.
      due.stream()
          .skip(logged)
          .filter(room.again() > 0 ? this::isNew : this::takesRoom)
          .map(Offer::id)
          .forEach(forbidden::add);
    }
  }

  /** The last records of a batch are the likeliest to be needless, so none takes all the room. */
  private List<Offer> withinShare(List<Offer> offers) {
    DisclosureLog.Room room = log.room(run, view.records());
    return prefix(
        prefix(offers, this::takesRoom, Math.max(1, room.again() / SHARES)),
        this::isNew,
        Math.max(1, room.fresh() / SHARES));
  }

  private boolean takesRoom(Offer offer) {
    return isNew(offer) || !log.isFree(run, offer.id());
  }

  /** See {@code SurveyReply.scarce}. Any thread may ask. */
  boolean isScarce() {
    return scarce;
  }

  /** Whether an offer must stay at home for now. Any thread may ask. */
  boolean withholds(Offer offer, Guidance guidance) {
    return forbidden.contains(offer.id())
        || isOutside(offer.id(), guidance)
        || (guidance.getSparing() && isNew(offer));
  }

  /** See {@code Guidance.repeated_run}. */
  private boolean isOutside(RecordId id, Guidance guidance) {
    long earlier = guidance.getRepeatedRun();
    if (earlier == 0) {
      return false;
    }
    // Not computeIfAbsent, which would hold a lock while the log reads files.
    Set<RecordId> sent = sentEarlier.get(earlier);
    if (sent == null) {
      sent = Set.copyOf(log.ids(earlier));
      sentEarlier.put(earlier, sent);
    }
    return !sent.contains(id);
  }

  /** Lets the forbidden offers try again if a limit has changed or has room. Any thread may. */
  void review() {
    if (!forbidden.isEmpty()) {
      DisclosureLog.Room room = log.room(run, view.records());
      if (room.fresh() > 0 || !room.equals(full)) {
        forbidden.clear();
        scarce = room.fresh() < log.count(run);
      }
    }
  }

  /** The limit that last forbade an offer. Any thread may ask. */
  Optional<String> limit() {
    return Optional.ofNullable(full).map(DisclosureLog.Room::limit);
  }

  private int stage(List<Offer> offers) {
    staged = Maps.uniqueIndex(offers, Offer::id);
    if (offers.isEmpty()) {
      return 0;
    }
    int logged = log.record(run, Lists.transform(offers, Discloser::candidate), view.records());
    scarce = log.room(run, view.records()).fresh() < log.count(run);
    return logged;
  }

  private List<Offer> withinCredit(List<Offer> offers, Disclose request) {
    return prefix(offers, this::isNew, request.getCredit());
  }

  /** The first offers, with at most so many of some kind. */
  private static List<Offer> prefix(List<Offer> offers, Predicate<Offer> kind, long most) {
    int count = 0;
    for (long left = most; count < offers.size(); count++) {
      if (kind.test(offers.get(count)) && --left < 0) {
        break;
      }
    }
    return offers.subList(0, count);
  }

  /**
   * Checks that the bank's own candidates in some news have the values of the records that their
   * tokens name here. Another copy of the bank may have logged others in the same places, and their
   * verdicts would pass for these records'. Any thread may call it.
   */
  void check(News news, Map<ByteString, RecordId> ids) {
    if (ids.isEmpty()) {
      return;
    }
    Map<ByteString, RecordId> unknown =
        ImmutableMap.copyOf(Maps.filterKeys(ids, token -> print(token).isEmpty()));
    Map<RecordId, Offer> found = fetch(List.copyOf(unknown.values()));
    unknown.forEach(
        (token, id) ->
            Optional.ofNullable(found.get(id)).ifPresent(offer -> notePrint(token, offer)));
    for (var candidate : CandidateLog.candidates(news, CandidateLog.Cursor.before(news))) {
      if (candidate.own() && !print(candidate.name()).equals(OptionalLong.of(candidate.print()))) {
        throw new RunTokens.Lost();
      }
    }
  }

  private synchronized OptionalLong print(ByteString token) {
    int place = RunTokens.place(token);
    return prints.containsKey(place) ? OptionalLong.of(prints.get(place)) : OptionalLong.empty();
  }

  private synchronized void notePrint(ByteString token, Offer offer) {
    prints.put(RunTokens.place(token), CandidateLog.print(offer.record().point()));
  }

  /** A record that has a verdict goes again with that as its bound. */
  private Offer withVerdict(Offer offer) {
    int place = view.log().place(offer.id());
    if (place < 0 || view.log().bound(place) == Double.POSITIVE_INFINITY) {
      return offer;
    }
    var record = new Bounded(offer.id(), offer.record().point(), view.log().bound(place));
    return new Offer(
        record, Double.POSITIVE_INFINITY, Squares.NONE, 0, view.log().get(place).group());
  }

  /** The logged records from the request's cursor on. */
  DiscloseReply read(Disclose request, RunKey key) {
    List<RecordId> logged = tokens.logged();
    if (logged.size() < request.getFrom()) {
      throw new Unavailable("This member's copy of the disclosure log is behind.");
    }
    int most = Math.min(request.getCount(), Codec.batchLimit(view.schema().size(), view.k()));
    List<RecordId> ids = logged.stream().skip(request.getFrom()).limit(most).toList();
    Map<RecordId, Offer> known = fetch(ids.stream().filter(id -> !staged.containsKey(id)).toList());
    ids.forEach(id -> known.computeIfAbsent(id, staged::get));
    List<Offer> sent =
        withinCredit(
            Lists.transform(ids, id -> withVerdict(Objects.requireNonNull(known.get(id)))),
            request);
    var reply =
        DiscloseReply.newBuilder()
            .setLogged(logged.size())
            .setFeatures(view.schema().size())
            .addAllSealed(key.close(Lists.transform(sent, offer -> offer.record().point())))
            .setNeighbors(
                Codec.distances(
                    Lists.transform(
                        sent, offer -> Squares.within(offer.neighbors(), offer.square(), view.k())),
                    false));
    if (request.getSource() == Disclose.Source.HINTS) {
      reply.setOrphanedGroups(orphanedGroups);
    }
    for (Offer offer : sent) {
      ByteString token = tokens.of(offer.id());
      notePrint(token, offer);
      Hint hint = offer.bound() == Double.POSITIVE_INFINITY ? hints.get(offer.id()) : null;
      reply
          .addTokens(token)
          .addBounds(Offer.blurred(offer.bound()))
          .addSquares(offer.square())
          .addGroups(hint == null ? offer.group() : hint.getGroup())
          .addFresh(isNew(offer));
      if (hint != null) {
        reply.addHints(hint.toBuilder().setName(token));
      }
    }
    return reply.build();
  }
}
