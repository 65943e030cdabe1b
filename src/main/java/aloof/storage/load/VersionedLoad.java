package aloof.storage.load;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.JudgeReply;
import aloof.proto.JudgeRequest;
import aloof.proto.LoadGrounds;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Grounds;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdDigest;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rows and deletions with versions, for one thread. Once all are added, the bank's nodes rule on
 * each id's newest, and a {@link Load} stores those that win.
 */
public final class VersionedLoad implements AutoCloseable {
  private static final int ATTEMPTS = 20;
  static final int REQUEST_ROWS = 1 << 17;
  private static final int MOST_ASKING = 8;
  private static final long MOST_ASKING_BYTES = 16 << 20;

  /** Hears the rulings. */
  public interface Hearer {
    /** Any that it has heard are void. */
    default void begin() {}

    void hear(Offer offer, Ruling ruling);

    /** Some of the rows' ids have stamps of these feeds. */
    default void met(List<Integer> feeds) {}

    /** All have been heard. A refusal from here stops the load. */
    default void end() {}

    /**
     * Whether the rows are only those that a survey of their source has found wanted. That has seen
     * the others, and the next one offers them again.
     */
    default boolean followsSurvey() {
      return false;
    }

    /** Present if the rows come from a query that is read again and again. */
    default Optional<PollGrounds> poll() {
      return Optional.empty();
    }

    default Hearer andThen(Hearer next) {
      return new Both(this, next);
    }
  }

  private record Both(Hearer first, Hearer second) implements Hearer {
    @Override
    public void begin() {
      first.begin();
      second.begin();
    }

    @Override
    public void hear(Offer offer, Ruling ruling) {
      first.hear(offer, ruling);
      second.hear(offer, ruling);
    }

    @Override
    public void met(List<Integer> feeds) {
      first.met(feeds);
      second.met(feeds);
    }

    @Override
    public void end() {
      first.end();
      second.end();
    }

    @Override
    public boolean followsSurvey() {
      return first.followsSurvey() || second.followsSurvey();
    }

    @Override
    public Optional<PollGrounds> poll() {
      return first.poll().or(second::poll);
    }
  }

  private record Ruled(List<Offer> offers, ByteString rulings, List<JudgeReply> replies) {}

  private record Asking(CompletableFuture<Ruled> task, long bytes) {}

  private final VersionRules rules;
  private final Schema schema;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final int partitions;
  private final Offers offers;
  private final Set<Integer> restamped = new TreeSet<>();
  private PollGrounds.@Nullable Found found;
  private @Nullable SplitUpdates split;

  /**
   * The bank's, or the one to propose. If another wins, only the order of the rows is less handy.
   */
  private final long salt;

  VersionedLoad(
      VersionRules rules,
      Schema schema,
      boolean keepValues,
      Path folder,
      BankCaller peers,
      Scheduler scheduler) {
    this.rules = rules;
    this.schema = schema;
    this.peers = peers;
    this.scheduler = scheduler;
    CatalogHead head = state().getHead();
    partitions = head.getLayout().getPartitions();
    salt = head.getIdSalt() != 0 ? head.getIdSalt() : scheduler.randomLong() | 1;
    offers =
        new Offers(
            schema, keepValues, partitions, new IdDigest.Maker(salt, rules.getScope()), folder);
  }

  /** Copies rows that have versions. An id may come any number of times. */
  public void add(Batch batch) {
    offers.add(batch);
  }

  /** Has the bank rule on them as it is now, and changes nothing. */
  public void judge(Hearer hearer) {
    CatalogUpdate state = state();
    var _ = findSplitUpdates(state);
    judge(state, false, hearer);
    hearer.poll().ifPresent(poll -> poll.setSurveyed(found(), state.getHead().getPosition()));
    hearer.end();
  }

  private PollGrounds.Found found() {
    return Objects.requireNonNullElse(found, PollGrounds.Found.NOTHING);
  }

  /** After a ruling, the records that stay until another load has the rest of their updates. */
  public long waitingHalves() {
    return split == null ? 0 : split.waiting();
  }

  /** Returns the note that it has gone by, if any row is half of an update. */
  private Optional<Load.Premise> findSplitUpdates(CatalogUpdate state) {
    if (!offers.anyHalves()) {
      return Optional.empty();
    }
    requireSamePartitions(state);
    var note = BankClient.readNote(SplitUpdates.noteName(rules.getScope()), peers);
    var digests = new IdDigest.Maker(state.getHead().getIdSalt(), rules.getScope());
    split = new SplitUpdates(offers, schema, digests, note, lookup(state));
    return Optional.of(new Load.Premise(note, split.note()));
  }

  private IdLookup lookup(CatalogUpdate state) {
    return new IdLookup(rules, List.of(), state, peers, scheduler);
  }

  /** Earlier releases overlooked the scope, and took the first half of an update for a deletion. */
  private String digest(Load load) {
    String more = rules.getScope() + (offers.firstHalves() == 0 ? "" : "#" + offers.firstHalves());
    return more.isEmpty() || load.committed().filter(Grounds::isBeforeSixth).isPresent()
        ? offers.digest()
        : Hashing.sha256().hashUnencodedChars(offers.digest() + more).toString();
  }

  /**
   * Stores the winners through a load that has no rows yet. If another change touches one of them
   * first, or undoes what another row has lost to, the bank rules again.
   *
   * @param passedOver rows that the caller has passed over itself, for the receipt
   */
  public LoadReceipt commit(Load load, long passedOver, Hearer hearer) {
    load.describe(LoadReceipt.newBuilder().setDigest(digest(load)).build());
    if (load.committed().isPresent()) {
      return load.commit();
    }
    boolean once = rules.getFeed() == 0 && !hearer.followsSurvey();
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      CatalogUpdate state = saltedState();
      var winners = new Winners(load, rules, state.getHead());
      findSplitUpdates(state).ifPresent(load::restOnNote);
      hearer.begin();
      judge(state, once, hearer.andThen(winners));
      hearer.poll().ifPresent(poll -> poll.setFetched(found(), peers));
      hearer.end();
      winners.end();
      Optional<LoadGrounds> grounds =
          once || hearer.poll().isEmpty()
              ? Optional.ofNullable(found).map(PollGrounds.Found::grounds)
              : hearer.poll().get().news();
      load.restOn(grounds.orElse(null));
      load.describe(
          LoadReceipt.newBuilder()
              .setPassedOver(passedOver + offers.count() - winners.taken())
              .addAllRestamped(restamped)
              .build());
      Optional<LoadReceipt> receipt = load.commitIfUntouched(state.getHead());
      if (receipt.isPresent()) {
        return receipt.get();
      }
    }
    throw new Unavailable(
        "Other loads kept changing the same records, so this one stored nothing. Repeat it.");
  }

  private CatalogUpdate state() {
    return peers.awaitCatalog(BankCalls.QUERY, CatalogQuery.newBuilder().setLatest(true).build());
  }

  private CatalogUpdate saltedState() {
    CatalogUpdate state = state();
    while (state.getHead().getIdSalt() == 0) {
      peers.awaitCatalog(BankCalls.COMMAND, CatalogCommand.newBuilder().setIdSalt(salt).build());
      state = state();
    }
    return state;
  }

  private void requireSamePartitions(CatalogUpdate state) {
    if (state.getHead().getLayout().getPartitions() != partitions) {
      throw restoredMeanwhile();
    }
  }

  private void judge(CatalogUpdate state, boolean wantsGrounds, Hearer given) {
    requireSamePartitions(state);
    found = null;
    var images = new LoneImages(offers, schema, lookup(state));
    Hearer hearer = given.followsSurvey() ? given : given.andThen(images);
    var fanout = new Fanout(Target.following(state, peers, scheduler), peers, scheduler);
    var asked =
        JudgeRequest.newBuilder()
            .setRules(rules)
            .setWantsGrounds(wantsGrounds)
            .addAllFeatures(schema.names())
            .setMinPosition(state.getHead().getPosition())
            .setHistory(state.getHead().getHistory());
    given.poll().ifPresent(poll -> asked.setPoll(poll.question(peers)));
    JudgeRequest question = asked.build();
    Deque<Asking> asking = new ArrayDeque<>();
    for (Offers.Share share : offers.shares()) {
      while (asking.size() >= MOST_ASKING
          || asking.stream().mapToLong(Asking::bytes).sum() >= MOST_ASKING_BYTES) {
        tell(asking.remove(), hearer);
      }
      asking.add(
          new Asking(scheduler.fork("judge", () -> ask(share, question, fanout)), share.bytes()));
    }
    asking.forEach(rest -> tell(rest, hearer));
    images.end();
  }

  private Ruled ask(Offers.Share share, JudgeRequest question, Fanout fanout) {
    List<Offer> all = offers.all(share);
    List<Offer> newest =
        offers.newest(split == null ? all : split.rest(share, all), rules.getFeed() != 0);
    ByteString rulings = ByteString.EMPTY;
    List<JudgeReply> replies = new ArrayList<>();
    for (List<Offer> part : Lists.partition(newest, REQUEST_ROWS)) {
      var request = question.toBuilder().setPartition(share.partition());
      for (Offer offer : part) {
        if (offer.isSuperseded()) {
          request.addSuperseded(request.getKeysCount());
        }
        request.addKeys(offer.key()).addContents(offer.content());
        request.addVersions(offer.version().high()).addVersions(offer.version().low());
        if (schema.textIds()) {
          request.addTexts(offer.id().bytes());
        }
      }
      var answers =
          fanout.insist(
              List.of(share.partition()), Map.of(), BankCalls.JUDGE, (_, _) -> request.build());
      replies.add(answers.getFirst().reply());
      rulings = rulings.concat(replies.getLast().getRulings());
    }
    return new Ruled(newest, rulings, replies);
  }

  private void tell(Asking asked, Hearer hearer) {
    Ruled ruled = scheduler.join(asked.task());
    for (JudgeReply reply : ruled.replies()) {
      hearer.met(reply.getMetList());
      restamped.addAll(reply.getRestampedList());
      if (reply.hasGrounds()) {
        found = found().and(new PollGrounds.Found(reply.getGrounds(), reply.getGrounded()));
      }
    }
    ByteString.ByteIterator rulings = ruled.rulings().iterator();
    for (Offer offer : ruled.offers()) {
      Ruling ruling = Ruling.of(rulings.nextByte());
      if (ruling == Ruling.INCOMPARABLE) {
        throw incomparable(offer);
      }
      hearer.hear(offer, ruling);
    }
  }

  static Unavailable restoredMeanwhile() {
    return new Unavailable(
        "The bank was restored or restarted meanwhile. Nothing was stored: load again.");
  }

  private Refusal incomparable(Offer offer) {
    return new Refusal(
        "The id %s has the version %s, and was last loaded with %s. If its sources count differently, give this one a --version-scope of its own."
            .formatted(
                schema.formatMasked(offer.id()),
                offer.version(),
                offer.version().isTime() ? "a number" : "a time"));
  }

  @Override
  public void close() {
    offers.close();
  }
}
