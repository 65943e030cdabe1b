package aloof.solve.region;

import aloof.model.Score;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a region's records into tight groups. The first record of each is its nominee. The others
 * wait, and cost nothing, until its bound or its verdict has done what it can for them by the
 * {@link Triangle} bound. Those that it didn't settle go on alone, or in smaller groups.
 */
final class TightGroups {
  /** Records that pass over the nominees together. */
  private static final int BATCH = 256;

  /** A large group's bounds come from this many times k of its members. */
  private static final int WITNESSES = 4;

  private final int k;
  private final Scheduler scheduler;
  private final NomineeSearch points = new NomineeSearch();

  /** Also those that are settled, since they still bound the records that arrive near them. */
  private final List<OpenRecord> nominees = new ArrayList<>();

  /** The nominees that have members, each with its bound when they last heard of it. */
  private final Map<OpenRecord, Double> told = new LinkedHashMap<>();

  private long joined;

  TightGroups(int k, Scheduler scheduler) {
    this.k = k;
    this.scheduler = scheduler;
  }

  long joined() {
    return joined;
  }

  int size() {
    return nominees.size();
  }

  List<OpenRecord> nominees() {
    return Collections.unmodifiableList(nominees);
  }

  List<OpenRecord> withMembers() {
    return List.copyOf(told.keySet());
  }

  /** Has each record wait for a nominee in its reach, or become one. */
  void join(List<OpenRecord> records) {
    for (List<OpenRecord> round : Lists.partition(records, BATCH * scheduler.cores())) {
      List<NomineeSearch.Query> queries =
          round.stream().map(record -> new NomineeSearch.Query(record, record.reach(k))).toList();
      List<List<NomineeSearch.Query>> parts = Lists.partition(queries, BATCH);
      int known = size();
      scheduler.parallel(parts.size(), part -> points.search(parts.get(part)));
      for (NomineeSearch.Query query : queries) {
        if (query.place < 0) {
          points.searchFrom(known, List.of(query));
        }
        place(query.record, query.place, query.square);
      }
    }
  }

  private void place(OpenRecord record, int place, double square) {
    record.placed = true;
    if (place < 0) {
      points.add(record.point);
      nominees.add(record);
      return;
    }
    OpenRecord nominee = nominees.get(place);
    if (nominee.members.isEmpty()) {
      nominee.members = new ArrayList<>();
    }
    nominee.members.add(record);
    nominee.twinned |= square == 0;
    record.held = true;
    joined++;
    told.put(nominee, Double.NaN);
  }

  /**
   * Passes each nominee's bound on to its members, and lets go of those that have no more to gain:
   * all of them if the nominee is {@code done}.
   */
  void update(Predicate<OpenRecord> done, double floor) {
    List<OpenRecord> changed =
        told.keySet().stream()
            .filter(
                nominee -> !Objects.equals(told.get(nominee), nominee.bound) || done.test(nominee))
            .toList();
    List<List<OpenRecord>> parts = Lists.partition(changed, BATCH);
    scheduler.parallel(
        parts.size(),
        part ->
            parts.get(part).forEach(nominee -> update(nominee, told.get(nominee), done, floor)));
    for (OpenRecord nominee : changed) {
      if (nominee.members.isEmpty()) {
        told.remove(nominee);
      } else {
        told.put(nominee, nominee.bound);
      }
    }
  }

  private void update(
      OpenRecord nominee, @Nullable Double before, Predicate<OpenRecord> done, double floor) {
    List<OpenRecord> members = nominee.members;
    // Only a group that has grown can say more about itself.
    boolean thick = before != null && before.isNaN() && members.size() >= k;
    List<OpenRecord> witnesses =
        thick
            ? Stream.concat(Stream.of(nominee), members.stream())
                .limit((long) WITNESSES * k)
                .toList()
            : List.of();
    if (thick) {
      boundAmong(nominee, witnesses);
    }
    boolean over = done.test(nominee);
    members.removeIf(
        member -> {
          double square = Score.squaredDistance(member.point, nominee.point);
          member.lower(
              Triangle.bound(member.point, nominee.point, square, nominee.bound, k), Rung.GROUP);
          if (thick && member.bound >= floor && floor > nominee.bound) {
            boundAmong(member, witnesses);
          }
          if (over || member.bound > 2 * nominee.bound) {
            member.held = false;
            member.placed = false;
            member.patience = Math.min(member.patience, Math.sqrt(square) / 2);
          }
          return !member.held;
        });
  }

  /** A region holds no record twice, so the witnesses are different records of the bank. */
  private void boundAmong(OpenRecord record, List<OpenRecord> witnesses) {
    double[] squares =
        witnesses.stream()
            .filter(other -> !other.equals(record))
            .mapToDouble(other -> Score.squaredDistance(record.point, other.point))
            .sorted()
            .toArray();
    record.lower(Score.of(squares, k), Rung.GROUP);
  }
}
