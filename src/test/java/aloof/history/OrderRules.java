package aloof.history;

import static aloof.history.Findings.Rule.ACKNOWLEDGED;
import static aloof.history.Findings.Rule.ONCE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks the order that the product claims. Receipts and snapshots name positions in each bank's
 * sequence of writes. If those agree with the clients' clock (here) and explain every list ({@link
 * ListRules}), the history is linearizable, and no search for an order is needed.
 */
final class OrderRules {
  /** An operation that took effect between two times. A load or deletion has its own position. */
  private record Step(String name, long asked, long answered, long position, boolean ownPosition) {}

  private OrderRules() {}

  static void check(History history, Findings findings) {
    Map<String, Event.Receipt> receipts = history.firstBy(Event.Receipt.class, Event.Receipt::key);
    history
        .all(Event.Receipt.class)
        .forEach(
            again ->
                findings.require(
                    again.position() == receipts.get(again.key()).position(),
                    ONCE,
                    "write %s was applied at positions %d and %d",
                    again.key(),
                    receipts.get(again.key()).position(),
                    again.position()));
    checkSnapshots(history, findings);
    for (String bank : history.setup().banks()) {
      List<Step> steps = writes(history, bank, receipts);
      steps.addAll(snapshots(history, bank));
      checkSteps(bank, steps, findings);
    }
  }

  private static void checkSnapshots(History history, Findings findings) {
    TreeMap<Long, Map<String, Long>> positions = new TreeMap<>();
    Map<String, Long> versions = new HashMap<>();
    Map<Long, String> keys = new HashMap<>();
    for (Event.Pinned pinned : history.all(Event.Pinned.class).toList()) {
      positions.putIfAbsent(pinned.snapshot(), pinned.positions());
      findings.require(
          positions.get(pinned.snapshot()).equals(pinned.positions()),
          ONCE,
          "snapshot %d moved from %s to %s",
          pinned.snapshot(),
          positions.get(pinned.snapshot()),
          pinned.positions());
      if (pinned.key() != null) {
        versions.putIfAbsent(pinned.key(), pinned.snapshot());
        keys.putIfAbsent(pinned.snapshot(), pinned.key());
        findings.require(
            versions.get(pinned.key()) == pinned.snapshot()
                && keys.get(pinned.snapshot()).equals(pinned.key()),
            ONCE,
            "snapshot %d and request %s are not one to one",
            pinned.snapshot(),
            pinned.key());
      }
    }
    findings.count("snapshots", positions.size());
    Map<String, Long> earlier = Map.of();
    for (var snapshot : positions.entrySet()) {
      for (String bank : history.setup().banks()) {
        findings.require(
            snapshot.getValue().getOrDefault(bank, -1L) >= earlier.getOrDefault(bank, 0L),
            ACKNOWLEDGED,
            "snapshot %d holds less of %s than the one before it",
            snapshot.getKey(),
            bank);
      }
      earlier = snapshot.getValue();
    }
  }

  private static List<Step> writes(
      History history, String bank, Map<String, Event.Receipt> receipts) {
    List<Step> steps = new ArrayList<>();
    for (Event event : history.events()) {
      if (event instanceof Event.Write write
          && write.bank().equals(bank)
          && receipts.containsKey(write.key())) {
        Event.Receipt receipt = receipts.get(write.key());
        steps.add(
            new Step("write " + write.key(), write.at(), receipt.at(), receipt.position(), true));
      } else if (event instanceof Event.Expire expire
          && expire.bank().equals(bank)
          && receipts.containsKey(expire.key())) {
        Event.Receipt receipt = receipts.get(expire.key());
        steps.add(
            new Step(
                "expiry " + expire.key(), expire.at(), receipt.at(), receipt.position(), false));
      }
    }
    return steps;
  }

  private static List<Step> snapshots(History history, String bank) {
    Map<String, Long> asked = new HashMap<>();
    history.all(Event.Cut.class).forEach(cut -> asked.put(cut.key(), cut.at()));
    history
        .all(Event.Ask.class)
        .filter(ask -> ask.snapshot() == 0)
        .forEach(ask -> asked.put(ask.key(), ask.at()));
    Map<Long, Long> requested = new HashMap<>();
    history
        .all(Event.Pinned.class)
        .filter(pinned -> asked.containsKey(pinned.key()))
        .forEach(pinned -> requested.put(pinned.snapshot(), asked.get(pinned.key())));
    // A run that was to cut its own snapshot is held to that, whichever one it names.
    history
        .shown()
        .filter(shown -> asked.containsKey(shown.key()))
        .forEach(
            shown -> requested.merge(shown.run().snapshot(), asked.get(shown.key()), Math::max));
    return history.firstBy(Event.Pinned.class, Event.Pinned::snapshot).values().stream()
        .map(
            pinned ->
                new Step(
                    "snapshot " + pinned.snapshot(),
                    requested.getOrDefault(pinned.snapshot(), 0L),
                    pinned.at(),
                    pinned.positions().getOrDefault(bank, -1L),
                    false))
        .toList();
  }

  private static void checkSteps(String bank, List<Step> steps, Findings findings) {
    Map<Long, Step> taken = new HashMap<>();
    TreeMap<Long, Step> furthestBy = new TreeMap<>();
    Step furthest = null;
    for (Step step : steps.stream().sorted(Comparator.comparingLong(Step::answered)).toList()) {
      furthest = furthest == null || step.position() > furthest.position() ? step : furthest;
      furthestBy.put(step.answered(), furthest);
      Step other = step.ownPosition() ? taken.put(step.position(), step) : null;
      findings.require(
          other == null, ACKNOWLEDGED, "%s: %s took the place of %s", bank, step, other);
    }
    for (Step step : steps) {
      var before = furthestBy.lowerEntry(step.asked());
      if (before != null) {
        findings.require(
            step.position() >= before.getValue().position() + (step.ownPosition() ? 1 : 0),
            ACKNOWLEDGED,
            "%s: %s is placed before %s, which was answered before it was asked",
            bank,
            step,
            before.getValue());
      }
    }
  }
}
