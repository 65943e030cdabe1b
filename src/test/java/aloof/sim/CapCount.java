package aloof.sim;

import aloof.ledger.Ledger;
import aloof.model.RecordId;
import aloof.proto.RunRecord;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Counts what leaves a bank against the caps that it may give. Of the bank's log it takes only the
 * order of the records, and never which account or night the bank says has paid.
 *
 * <p>Other runs stop once all have let out a cap, so each later record is a night's. So are those
 * of the first run that may open an account. No trial lasts 12 hours, so those nights share one
 * cap, with one more for a second scheduled night and for each grant.
 */
final class CapCount {
  private final World world;
  private final World.Site site;
  private final long cap;

  /** Each record's first place in the log, through all its losses. */
  private final Map<RecordId, Integer> places = new HashMap<>();

  private final NavigableSet<Integer> left = new TreeSet<>();
  private final Set<RecordId> loggedAsAgreed = new HashSet<>();
  private final Set<RecordId> onNights = new HashSet<>();
  private final Set<Long> scheduledNights = new HashSet<>();
  private final SetMultimap<Long, RecordId> bySnapshot = HashMultimap.create();
  private boolean scheduled;
  private long firstOfANight;

  CapCount(World world, World.Site site, long cap) {
    this.world = world;
    this.site = site;
    this.cap = cap;
  }

  void noteSchedule() {
    scheduled = true;
  }

  void noteNight(long dueAt) {
    scheduledNights.add(dueAt);
  }

  void logged(RunRecord run, boolean agreed, List<RecordId> ids) {
    ids.forEach(id -> places.putIfAbsent(id, places.size()));
    if (agreed) {
      loggedAsAgreed.addAll(ids);
      if (firstOfANight == 0) {
        boolean opens = run.getOwnSnapshot() && (!scheduled || isSchedules(run));
        firstOfANight = opens ? run.getQuestion().getRun() : -1;
      }
    }
  }

  void leave(RunRecord run, List<RecordId> ids) {
    ids.forEach(id -> left.add(places.get(id)));
    int lastFree = left.stream().skip(cap - 1).findFirst().orElse(Integer.MAX_VALUE);
    for (RecordId id : ids) {
      if (places.get(id) > lastFree || run.getQuestion().getRun() == firstOfANight) {
        check(loggedAsAgreed.contains(id), "went past its cap for no agreed question");
        onNights.add(id);
      }
    }
    int caps = Math.clamp(scheduledNights.size(), 1, 2) + site.grants;
    check(onNights.size() <= caps * cap, "gave its nights more than " + caps + " caps");
    if (isSchedules(run)) {
      long night = run.getQuestion().getSnapshot();
      bySnapshot.putAll(night, ids);
      check(bySnapshot.get(night).size() <= (1 + site.grants) * cap, "passed its cap in one night");
    }
  }

  private static boolean isSchedules(RunRecord run) {
    return run.getRequestedBy().equals(Ledger.SCHEDULE);
  }

  private void check(boolean holds, String what) {
    world.sim.check(holds, "%s %s", site.name, what);
  }
}
