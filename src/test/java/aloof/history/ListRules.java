package aloof.history;

import static aloof.history.Findings.Rule.ONCE;
import static aloof.history.Findings.Rule.POOLED_LIST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares every list that anyone was shown with brute force on the replayed banks. */
final class ListRules {
  private final Findings findings;
  private final Event.Setup setup;
  private final Map<String, BankModel> banks = new TreeMap<>();
  private final Map<List<Run.Outlier>, String> digests = new HashMap<>();
  private final Map<String, List<Run.Outlier>> lists = new HashMap<>();
  private final Map<Run, List<Run.Outlier>> ranked = new HashMap<>();

  private final Map<Long, List<BruteForce.Point>> pools = new HashMap<>();

  private ListRules(History history, Findings findings) {
    this.findings = findings;
    setup = history.setup();
    setup.banks().forEach(bank -> banks.put(bank, new BankModel(history, bank, findings)));
  }

  /** Returns all records in their true order, for each committed run. */
  static Map<Run, List<Run.Outlier>> check(History history, Findings findings) {
    ListRules rules = new ListRules(history, findings);
    Map<Long, Event.Pinned> pinned = history.firstBy(Event.Pinned.class, Event.Pinned::snapshot);
    history
        .committed()
        .forEach(
            (snapshot, runs) -> {
              boolean whole =
                  pinned.containsKey(snapshot)
                      && pinned.get(snapshot).positions().keySet().equals(rules.banks.keySet());
              findings.require(
                  whole, POOLED_LIST, "snapshot %d has a list but not every bank's pin", snapshot);
              if (whole) {
                rules.checkSnapshot(pinned.get(snapshot), runs);
              }
            });
    rules.banks.values().forEach(bank -> bank.advanceTo(Long.MAX_VALUE));
    history.all(Event.OwnList.class).forEach(rules::checkOwnList);
    return rules.ranked;
  }

  private void checkOwnList(Event.OwnList own) {
    Run run =
        ranked.keySet().stream()
            .filter(each -> each.run().equals(own.run()))
            .findFirst()
            .orElseThrow();
    List<Run.Outlier> pooled = new ArrayList<>();
    ranked.get(run).stream()
        .filter(entry -> entry.bank().equals(own.bank()))
        .limit(run.perBank())
        .forEach(
            entry ->
                pooled.add(
                    new Run.Outlier(pooled.size() + 1, entry.bank(), entry.id(), entry.score())));
    findings.require(
        own.outliers().equals(pooled), POOLED_LIST, "%s, where pooling gives %s", own, pooled);
    findings.count("own lists compared", 1);
  }

  private void checkSnapshot(Event.Pinned snapshot, List<Run> runs) {
    List<BruteForce.Point> pool = new ArrayList<>();
    Map<String, Long> sizes = new TreeMap<>();
    banks.forEach(
        (name, bank) -> {
          var points = bank.at(snapshot, sizes(runs.getFirst()).getOrDefault(name, -1L));
          sizes.put(name, (long) points.size());
          pool.addAll(points);
        });
    pools.put(snapshot.snapshot(), pool);
    Map<List<?>, List<Run.Outlier>> rankings = new HashMap<>();
    for (Run run : runs) {
      findings.require(
          run.records() == pool.size()
              && sizes(run).equals(sizes)
              && run.banks().size() == sizes.size(),
          POOLED_LIST,
          "run %s counts %d records, %s, but snapshot %d holds %s",
          run.run(),
          run.records(),
          sizes(run),
          run.snapshot(),
          sizes);
      List<Run.Outlier> ranking =
          rankings.computeIfAbsent(
              Arrays.asList(
                  run.neighbors(),
                  run.since(),
                  run.neighborsBefore(),
                  run.after(),
                  run.lateSince()),
              _ ->
                  BruteForce.rank(
                      pool, run.neighbors(), listable(run), run.neighborsBefore(), setup));
      ranked.put(run, ranking);
      checkList(run, ranking.subList(0, Math.min(run.top(), ranking.size())));
    }
  }

  /** The clients give as {@code after} only a snapshot that has a list. */
  private Predicate<BruteForce.Point> listable(Run run) {
    if (run.after() == 0) {
      return point -> run.since() == null || point.isSince(run.since());
    }
    Set<List<?>> held =
        pools.get(run.after()).stream().map(BruteForce.Point::content).collect(Collectors.toSet());
    Predicate<BruteForce.Point> late =
        point ->
            point.isSince(run.lateSince())
                && !point.isSince(run.since())
                && !held.contains(point.content());
    findings.count("late records ranked", pools.get(run.snapshot()).stream().filter(late).count());
    return late.or(point -> point.isSince(run.since()));
  }

  private void checkList(Run run, List<Run.Outlier> pooled) {
    List<Run.Outlier> list = Objects.requireNonNullElse(run.outliers(), List.of());
    int same =
        (int)
            IntStream.range(0, Math.min(list.size(), pooled.size()))
                .takeWhile(i -> list.get(i).equals(pooled.get(i)))
                .count();
    findings.require(
        list.equals(pooled),
        POOLED_LIST,
        "run %s (%s, snapshot %d, top %d, k %d) has %s where pooling gives %s",
        run.run(),
        run.method(),
        run.snapshot(),
        run.top(),
        run.neighbors(),
        same < list.size() ? list.get(same) : "nothing",
        same < pooled.size() ? pooled.get(same) : "nothing");
    digests.putIfAbsent(list, run.digest());
    lists.putIfAbsent(run.digest(), list);
    findings.require(
        run.digest() != null
            && run.digest().equals(digests.get(list))
            && list.equals(lists.get(run.digest())),
        ONCE,
        "run %s: lists and digests are not one to one",
        run.run());
    findings.count("list entries compared", list.size());
    findings.count(
        "entries with older neighbors compared", run.neighborsBefore() == null ? 0 : list.size());
  }

  private static Map<String, Long> sizes(Run run) {
    Map<String, Long> sizes = new TreeMap<>();
    run.banks().forEach(bank -> sizes.put(bank.bank(), bank.records()));
    return sizes;
  }
}
