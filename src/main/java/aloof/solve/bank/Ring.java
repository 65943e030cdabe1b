package aloof.solve.bank;

import aloof.index.search.Search;
import aloof.model.Unavailable;
import aloof.proto.Adoption;
import aloof.proto.Claim;
import aloof.proto.Distances;
import aloof.proto.Invariant;
import aloof.proto.SearchKind;
import aloof.proto.Section;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.Silence;
import aloof.solve.shard.HomeBounds;
import aloof.solve.shard.Spread;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A bank's sections in their fixed order, and the steps that go to many of them. The gateway sends
 * each once, to a node that {@linkplain Spread spreads} it, and to another node each time. Only
 * {@link Shards} chooses stand-ins, when a section is asked directly. Safe for many threads.
 */
final class Ring {
  private static final Duration POLL = Duration.ofMillis(200);

  /** A large bank's searches go in parts of this size, so that the tree's levels work at once. */
  private static final int PART = 2048;

  /** The tree goes around a dead or silent node by itself. This is for whatever it can't see. */
  private static final Duration UNFIT_WAIT = Duration.ofSeconds(10);

  /** What a search has found for each query, and the best seats that it offers. */
  record Found(List<double[]> lists, List<Adoption> seats) {}

  private final BankView view;
  private final long term;
  private final Laggards laggards;
  private final Silence silence;
  private final Reserves reserves;
  private final Spread spread;
  private final LastCheck lastCheck;
  private final AtomicInteger turn = new AtomicInteger();

  // Guarded by this: who last answered for each section, and for how many records.
  private final List<Section> sections;
  private final long[] records;

  Ring(BankView view, long term, Laggards laggards) {
    this.laggards = laggards;
    this.view = view;
    this.term = term;
    silence = new Silence(view.machines(), view.scheduler());
    spread = new Spread(view.machines(), silence, view.scheduler());
    reserves = new Reserves(view, laggards, silence);
    view.shards().relyOn(reserves);
    lastCheck = new LastCheck(view.shards());
    sections = new ArrayList<>(Collections.nCopies(size(), Section.getDefaultInstance()));
    records = new long[size()];
  }

  int size() {
    return view.shards().count();
  }

  /** Like all that follows, it needs an answer from each section first. */
  synchronized long layout() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (Section section : sections) {
      HomeBounds.partitions(section).forEach(hasher::putInt);
      hasher.putInt(-1);
    }
    return hasher.hash().asLong();
  }

  /** All sections twice, so that any span around the ring is a part of the list. */
  synchronized List<Section> twice() {
    Set<String> slowest = laggards.slowest(size());
    List<Section> once = sections.stream().map(section -> eased(section, slowest)).toList();
    return Collections.nCopies(2, once).stream().flatMap(List::stream).toList();
  }

  /** Stand-ins have their own sections too, so like a slow node they are spared the probes. */
  private Section eased(Section section, Set<String> slowest) {
    if (!isWhole(section) || !isFit(section)) {
      return section.toBuilder().setSlow(true).setLagging(true).build();
    }
    String node = node(section);
    if (!laggards.lags(node)) {
      return section;
    }
    var eased = section.toBuilder().setSlow(true).setLagging(slowest.contains(node));
    if (eased.getLagging()) {
      // With this share it takes as long as the median node, which in a small bank is a helper.
      eased.setKept(1 / laggards.lag(node));
      reserves.helpers(section.getNumber()).forEach(shard -> eased.addHelpers(holder(shard)));
    }
    return eased.build();
  }

  private boolean isWhole(Section section) {
    return node(section).equals(view.shards().first(section.getNumber()).node())
        && section.getHoldersCount() == 1;
  }

  private static String node(Section section) {
    return section.getHoldersCount() == 0 ? "" : section.getHolders(0).getNode();
  }

  /** Asks some sections directly, for as long as it takes. The others get no replies. */
  List<List<ShardReply>> ask(IntPredicate chosen, IntFunction<ShardRequest.Builder> step) {
    check();
    List<List<Shards.Reply>> all = lastCheck.ask(chosen, step);
    synchronized (this) {
      for (int number = 0; number < all.size(); number++) {
        if (!all.get(number).isEmpty()) {
          var section = Section.newBuilder().setNumber(number);
          records[number] = 0;
          for (Shards.Reply reply : all.get(number)) {
            section.addHolders(holder(reply.shard()));
            records[number] += reply.message().getRecords();
          }
          sections.set(number, section.build());
        }
      }
    }
    Map<Integer, Long> waits = new HashMap<>();
    all.forEach(replies -> replies.forEach(reply -> waits.putAll(reply.message().getWaitsMap())));
    observe(waits, sections);
    return Lists.transform(all, replies -> Lists.transform(replies, Shards.Reply::message));
  }

  /**
   * Takes the times of some sections for like work. Nodes that are late for another's sake are
   * excused, or their own second holders would be next.
   */
  private synchronized void observe(Map<Integer, Long> micros, List<Section> asked) {
    laggards.observe(
        micros.keySet().stream()
            .map(sections::get)
            .filter(this::isWhole)
            .collect(
                Collectors.toMap(
                    Ring::node, section -> micros.getOrDefault(section.getNumber(), 0L))),
        asked.stream()
            .flatMap(
                section ->
                    (isWhole(section) ? section.getHelpersList() : section.getHoldersList())
                        .stream())
            .map(Section.Holder::getNode)
            .collect(Collectors.toSet()));
  }

  private void check() {
    view.scheduler().check();
    if (view.machines().term() != term) {
      throw new Unavailable("This member no longer leads the bank.");
    }
    reserves.watch(List.of());
    restore();
  }

  /**
   * Stand-ins have thinner indexes and their own work, so a section goes back as soon as it can.
   */
  private synchronized void restore() {
    for (int number = 0; number < size(); number++) {
      Section section = sections.get(number);
      if (section.getHoldersCount() > 0 && !isWhole(section) && reserves.isBack(number)) {
        view.shards().restore(number);
        var whole =
            section.toBuilder().clearHolders().addHolders(holder(view.shards().first(number)));
        sections.set(number, whole.build());
      }
    }
  }

  private static Section.Holder holder(Shards.Shard shard) {
    return Section.Holder.newBuilder()
        .setNode(shard.node())
        .addAllPartitions(shard.partitions())
        .build();
  }

  /** The section whose node spreads the next step that may begin anywhere. */
  int anywhere() {
    // Far apart, so that each takes other nodes for the tree's forks.
    return Math.floorMod(turn.getAndIncrement() * 83, size());
  }

  /** The merged replies of all sections, which cover each partition once. */
  ShardReply everywhere(ShardRequest.Builder step) {
    ShardRequest request = view.shards().header(step.clone()).build();
    ShardReply reached = within(request, anywhere(), size());
    Set<Integer> missed = Set.copyOf(reached.getMissedList());
    ShardReply all = reached;
    if (!missed.isEmpty()) {
      List<ShardReply> replies = new ArrayList<>(List.of(reached));
      reserves
          .whileOverdue(missed, () -> ask(missed::contains, _ -> step.clone()))
          .forEach(replies::addAll);
      all = Spread.merge(request, replies);
    }
    synchronized (this) {
      BrokenInvariant.check(
          all.getRecords() == LongStream.of(records).sum(), Invariant.PARTITIONS_MISCOUNTED);
    }
    if (request.hasSearch()) {
      view.shards().noteSearches(all.getSearchTimesList());
    }
    if (request.hasConfirm()) {
      lastCheck.add(request.getConfirm());
    }
    return all;
  }

  /** Sends all sections a step that saves work if they take it, and doesn't wait. */
  void tell(ShardRequest.Builder step) {
    var _ =
        spread.send(
            view.shards().header(step).build(),
            twice().stream().skip(anywhere()).limit(size()).filter(this::isFit).toList());
  }

  /** The merged replies of those of some sections that answer. It names the rest as missed. */
  private ShardReply within(ShardRequest request, int first, int count) {
    while (true) {
      check();
      Map<Boolean, List<Section>> byHealth =
          twice().subList(first, first + Math.min(count, size())).stream()
              .collect(Collectors.partitioningBy(this::isFit));
      List<Section> fit = byHealth.getOrDefault(true, List.of());
      CompletableFuture<ShardReply> reply = spread.send(request, fit);
      if (isAnswered(reply, fit)) {
        var left =
            ShardReply.newBuilder()
                .addAllMissed(
                    Lists.transform(byHealth.getOrDefault(false, List.of()), Section::getNumber));
        ShardReply reached = Nodes.reply(reply, view.scheduler());
        fit.stream()
            .filter(
                section ->
                    !section.getLagging() && reached.getMissedList().contains(section.getNumber()))
            .forEach(section -> silence.listen(node(section)));
        if (Spread.isExact(request)) {
          reserves.noteExact(reached.getWaitsMap());
        }
        if (request.hasSearch()) {
          observe(reached.getWaitsMap(), Spread.isExact(request) ? fit : List.of());
        }
        return Spread.merge(request, List.of(reached, left.build()));
      }
    }
  }

  /** False once a node has long been gone that the reply may be waiting for. */
  private boolean isAnswered(CompletableFuture<ShardReply> reply, List<Section> asked) {
    long fitAt = view.scheduler().nanos();
    while (!view.scheduler().await(reply, POLL)) {
      check();
      long now = view.scheduler().nanos();
      if (asked.stream().allMatch(this::isFit)) {
        fitAt = now;
      } else if (now - fitAt >= UNFIT_WAIT.toNanos()) {
        return false;
      }
    }
    return true;
  }

  private boolean isFit(Section section) {
    return section.getHoldersList().stream()
        .map(Section.Holder::getNode)
        .allMatch(node -> view.machines().isUp(node) && !view.machines().isSlow(node));
  }

  /**
   * Probes so many sections from one on, as far as they answer in time. Each part asks for its
   * first.
   */
  Found probe(List<Search.Query> queries, SearchKind.Builder kind, IntSupplier first, int count) {
    return search(
        queries,
        kind,
        step ->
            within(
                view.shards().header(step).build(),
                count < size() ? first.getAsInt() : anywhere(),
                count));
  }

  /** Each query's nearest k + 1 squares within its radius, over all partitions. */
  List<double[]> exact(List<Search.Query> queries) {
    return search(
            queries,
            view.search().exhaustive(),
            step -> everywhere(step.setSerial(view.scheduler().randomLong())))
        .lists;
  }

  /** Has the nodes keep the witnesses of some claims, as a search of this kind finds them. */
  void claim(
      List<Search.Query> queries,
      List<Claim> claims,
      SearchKind.Builder kind,
      int first,
      int count) {
    var _ =
        inParts(
            queries.size(),
            (from, to) -> {
              var step =
                  ShardRequest.newBuilder()
                      .setSearch(
                          Codec.search(queries.subList(from, to), kind.build())
                              .addAllClaims(claims.subList(from, to)));
              return within(
                  view.shards().header(step).build(), count < size() ? first : anywhere(), count);
            });
  }

  private Found search(
      List<Search.Query> queries,
      SearchKind.Builder search,
      Function<ShardRequest.Builder, ShardReply> send) {
    SearchKind kind = search.build();
    List<double[]> lists = new ArrayList<>();
    List<Adoption> seats = new ArrayList<>();
    for (ShardReply reply :
        inParts(
            queries.size(),
            (from, to) ->
                send.apply(
                    ShardRequest.newBuilder()
                        .setSearch(Codec.search(queries.subList(from, to), kind))))) {
      int offset = lists.size();
      reply
          .getAdoptionsList()
          .forEach(seat -> seats.add(seat.toBuilder().setQuery(offset + seat.getQuery()).build()));
      Distances found = reply.getDistances();
      lists.addAll(Codec.lists(found, found.getCountsCount(), kind.getCells() == 0));
    }
    BrokenInvariant.check(lists.size() == queries.size(), Invariant.ANSWER_MISMATCHED);
    return new Found(lists, seats);
  }

  /** As many go at once as one message could hold. */
  private List<ShardReply> inParts(int count, BiFunction<Integer, Integer, ShardReply> send) {
    int limit = Codec.batchLimit(view.schema().size(), view.k());
    int size = size() > HomeBounds.NEAR_SECTIONS ? Math.min(PART, limit) : limit;
    if (count <= size) {
      return count == 0 ? List.of() : List.of(send.apply(0, count));
    }
    List<ShardReply> replies = new ArrayList<>();
    List<Integer> starts = IntStream.iterate(0, at -> at < count, at -> at + size).boxed().toList();
    for (List<Integer> together : Lists.partition(starts, limit / size)) {
      together.stream()
          .map(
              from ->
                  view.scheduler()
                      .fork("search", () -> send.apply(from, Math.min(count, from + size))))
          .toList()
          .forEach(reply -> replies.add(view.scheduler().join(reply)));
    }
    return replies;
  }
}
