package aloof.synthetic;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Says which of a bank's rows belong to which small group. Members lie at shuffled rows, so that
 * neither ids nor slices give them away.
 *
 * <p>Group {@code g} has the size and the banks of group {@code g % period}. That keeps the tables
 * small however many groups there are.
 */
final class SmallGroupRows {
  /** A member has 50 neighbors at home only if its bank holds this many of the group. */
  private static final int ENOUGH_AT_HOME = 51;

  private final long groups;
  private final int period;

  /** For each bank, the group of each of its members in one period, ascending. */
  private final int[][] groupsOfMembers;

  private final long[] members;
  private final Shuffle[] shuffles;
  private final long thinGroups;

  /** {@code banksOfMembers} is asked once for each group of the first period, in order. */
  SmallGroupRows(
      long[] bankSizes, long groups, int period, IntFunction<int[]> banksOfMembers, SplitMix dice) {
    this.groups = groups;
    this.period = period;
    int banks = bankSizes.length;
    members = new long[banks];
    var lists = IntStream.range(0, banks).mapToObj(_ -> IntStream.builder()).toList();
    long thin = 0;
    for (int group = 0; group < Math.min(groups, period); group++) {
      long repeats = Math.ceilDiv(groups - group, period);
      int[] held = new int[banks];
      for (int wanted : banksOfMembers.apply(group)) {
        int bank = wanted;
        // A full bank passes the member on. One has room, since most records are in no group.
        while (members[bank] + repeats > bankSizes[bank]) {
          bank = (bank + 1) % banks;
        }
        members[bank] += repeats;
        held[bank]++;
        lists.get(bank).add(group);
      }
      if (Arrays.stream(held).anyMatch(count -> count > 0 && count < ENOUGH_AT_HOME)) {
        thin += repeats;
      }
    }
    thinGroups = thin;
    groupsOfMembers = lists.stream().map(list -> list.build().toArray()).toArray(int[][]::new);
    shuffles =
        Arrays.stream(bankSizes).mapToObj(size -> new Shuffle(size, dice)).toArray(Shuffle[]::new);
  }

  long groups() {
    return groups;
  }

  /** How many groups have members without 50 neighbors in their own bank. */
  long thinGroups() {
    return thinGroups;
  }

  /** The row's group, or -1 if it has none. */
  long groupAt(int bank, long row) {
    long member = shuffles[bank].at(row);
    if (member >= members[bank]) {
      return -1;
    }
    int[] list = groupsOfMembers[bank];
    return member / list.length * period + list[(int) (member % list.length)];
  }
}
