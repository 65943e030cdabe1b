package aloof.index.search;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.task.Scheduler;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The leases that a shard keeps from run to run, by their handles. Stored records never change, so
 * each witness stays true for as long as it lives. What a lease proves depends on how many live in
 * all shards, which each run counts anew: see {@link Covers}. Safe for many threads.
 */
final class Leases {
  /** Another question's larger k shouldn't cost the nightly one its leases. */
  private static final int MAX_IDLE = 8;

  /** At up to 150 bytes each, they take under a fifth of the heap. */
  private static final long MAX_WITNESSES = Runtime.getRuntime().maxMemory() / 768;

  /** The references that are searched for moved witnesses between two chances to be cancelled. */
  private static final int PORTION = 1 << 16;

  /** The reference of a witness whose numbering is gone. No record has it. */
  private static final int LOST = Integer.MAX_VALUE;

  private final Map<Long, Lease> byHandle = new HashMap<>();
  private long witnesses;

  /** The newest position that it has followed, and the live references there. */
  private long position;

  private BitSet followed = new BitSet();

  /** The newest position at which the witnesses were counted. */
  private long counted;

  private long changes;

  /** A copy for another numbering, in which {@link #follow} finds the witnesses again. */
  synchronized Leases renumbered() {
    Leases copy = new Leases();
    byHandle.forEach((handle, lease) -> copy.put(handle, lease.located((_, _, _) -> LOST)));
    copy.counted = counted;
    return copy;
  }

  synchronized long position() {
    return position;
  }

  private void put(long handle, Lease lease) {
    Lease old = lease.size() == 0 ? byHandle.remove(handle) : byHandle.put(handle, lease);
    witnesses += lease.size() - (old == null ? 0 : old.size());
    changes++;
  }

  @SuppressWarnings("ReferenceEquality")
  private void change(UnaryOperator<Lease> change) {
    Map<Long, Lease> changed = new HashMap<>();
    byHandle.forEach(
        (handle, lease) -> {
          Lease next = change.apply(lease);
          if (next != lease) {
            changed.put(handle, next);
          }
        });
    changed.forEach(this::put);
  }

  /**
   * Moves to an index's records, unless its position is an old one. Witnesses that a compaction has
   * moved get their new references, and those that are gone are forgotten.
   */
  void follow(Index index, long at, Scheduler scheduler) {
    Set<Long> missing = new HashSet<>();
    BitSet arrived;
    synchronized (this) {
      if (at < position || followed.equals(index.live)) {
        return;
      }
      arrived = index.pieces.liveExcept(followed);
      for (Lease lease : byHandle.values()) {
        for (int w = 0; w < lease.size(); w++) {
          if (!index.live.get(Ranked.number(lease.witnesses[w]))) {
            missing.add(lease.prints[2 * w]);
          }
        }
      }
    }
    Map<Long, Integer> moved =
        find(index, missing.isEmpty() ? new BitSet() : arrived, missing, scheduler);
    synchronized (this) {
      if (at >= position) {
        position = at;
        followed = index.live;
        change(
            lease ->
                lease.located(
                    (ref, _, version) ->
                        index.live.get(ref) ? ref : moved.getOrDefault(version, -1)));
      }
    }
  }

  /** Those of some records that have one of these ids, by their versions. */
  private static Map<Long, Integer> find(
      Index index, BitSet refs, Set<Long> idPrints, Scheduler scheduler) {
    Map<Long, Integer> found = new ConcurrentHashMap<>();
    scheduler.parallel(
        Math.ceilDiv(refs.length(), PORTION),
        part -> {
          for (int ref = refs.nextSetBit(part * PORTION);
              ref >= 0 && ref / PORTION == part;
              ref = refs.nextSetBit(ref + 1)) {
            long id = Lease.idPrint(index, ref);
            if (idPrints.contains(id)) {
              found.put(Lease.versionPrint(index, ref, id), ref);
            }
          }
        });
    return found;
  }

  /** By rising handle, each with only these witnesses. */
  record Held(long[] handles, Lease[] leases) {}

  synchronized Held among(BitSet refs) {
    long[] handles = byHandle.keySet().stream().mapToLong(handle -> handle).sorted().toArray();
    Lease[] leases = new Lease[handles.length];
    int count = 0;
    for (long handle : handles) {
      leases[count] = byHandle.getOrDefault(handle, Lease.NONE).among(refs);
      handles[count] = handle;
      count += leases[count].size() > 0 ? 1 : 0;
    }
    return new Held(Arrays.copyOf(handles, count), Arrays.copyOf(leases, count));
  }

  /** A full table takes no more. Half of it is for the runs that {@code tend} it. */
  synchronized void add(long handle, Lease more, boolean tend) {
    if (witnesses < (tend ? MAX_WITNESSES : MAX_WITNESSES / 2)) {
      Lease old = byHandle.get(handle);
      put(handle, old == null ? more : old.with(more, followed));
    }
  }

  /** Revives the leases that a count found strong enough. */
  synchronized void revive(Held held, BitSet weak) {
    for (int i = weak.nextClearBit(0); i < held.handles.length; i = weak.nextClearBit(i + 1)) {
      Lease lease = held.leases[i].idle > 0 ? byHandle.get(held.handles[i]) : null;
      if (lease != null) {
        put(held.handles[i], lease.idleFor(0));
      }
    }
  }

  /** Ages the others, once for each position. */
  synchronized void age(long at, Held held, BitSet weak) {
    for (int i = weak.nextSetBit(0); i >= 0 && at > counted; i = weak.nextSetBit(i + 1)) {
      Lease lease = byHandle.get(held.handles[i]);
      if (lease != null) {
        put(held.handles[i], lease.idle < MAX_IDLE ? lease.idleFor(lease.idle + 1) : Lease.NONE);
      }
    }
    counted = Math.max(counted, at);
  }

  /** Rises whenever {@link #write} would write something new. */
  synchronized long changes() {
    return changes;
  }

  /** Writes the witnesses that are among these records. */
  void write(ArrayWriter out, BitSet refs) {
    Held held;
    synchronized (this) {
      held = among(refs);
      out.longs(new long[] {position, counted});
    }
    IntStream.Builder heads = IntStream.builder();
    LongStream.Builder body = LongStream.builder();
    for (Lease lease : held.leases) {
      heads.add(lease.size()).add(lease.idle);
      Arrays.stream(lease.witnesses).forEach(body);
      Arrays.stream(lease.prints).forEach(body);
    }
    out.longs(held.handles).ints(heads.build().toArray()).longs(body.build().toArray());
  }

  /** Takes in what was written for these records. */
  synchronized void read(ArrayReader in, BitSet refs) {
    long[] positions = in.longs();
    position = positions[0];
    counted = positions[1];
    followed = refs;
    long[] handles = in.longs();
    int[] heads = in.ints();
    LongBuffer body = LongBuffer.wrap(in.longs());
    for (int i = 0; i < handles.length; i++) {
      Lease lease = new Lease(new long[heads[2 * i]], new long[2 * heads[2 * i]], heads[2 * i + 1]);
      body.get(lease.witnesses).get(lease.prints);
      put(handles[i], lease);
    }
  }
}
