package aloof.storage.load;

import aloof.proto.BankMachine;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogDeltas;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What the catalog last said about where pieces go. */
public record Target(Placement placement, List<String> down, long position, long history) {
  private static final Duration LIFE = Duration.ofSeconds(2);

  /** While all is well. Sixty loaders would otherwise add half to a member's calls. */
  private static final Duration CALM_LIFE = Duration.ofSeconds(10);

  /** Starts from what the catalog has just said, and asks it again every few seconds. */
  static Supplier<Target> following(CatalogUpdate first, BankCaller peers, Scheduler scheduler) {
    return new Supplier<>() {
      private final AtomicLong askedAt = new AtomicLong(scheduler.nanos());
      private volatile CatalogHead head = first.getHead();
      private volatile Target known =
          of(head, first.getDownList(), new Placement(first.getHead().getLayout()));

      @Override
      public Target get() {
        long asked = askedAt.get();
        Duration life = known.down().isEmpty() && !peers.suspectsAny() ? CALM_LIFE : LIFE;
        // One thread asks, and the others go on with what is known.
        if (scheduler.nanos() - asked > life.toNanos()
            && askedAt.compareAndSet(asked, scheduler.nanos())) {
          // A restore changes the number of partitions, and not the position.
          var query =
              CatalogQuery.newBuilder()
                  .setMinRevision(first.getHead().getRevision())
                  .setMinPosition(known.position());
          CatalogHead last = head;
          CatalogUpdate update =
              peers.awaitCatalog(BankCalls.QUERY, CatalogDeltas.knowing(last, query));
          CatalogHead next = CatalogDeltas.whole(last, update);
          head = next;
          known = of(next, update.getDownList(), known.placement());
        }
        return known;
      }
    };
  }

  private static Target of(CatalogHead head, List<String> down, Placement known) {
    return new Target(known.update(head.getLayout()), down, head.getPosition(), head.getHistory());
  }

  String address(String machine) {
    return placement.machine(machine).orElseThrow().getAddress();
  }

  /**
   * The partitions whose first holder is one running machine on this host. None if there is none.
   *
   * @param turn chooses among several
   */
  List<Integer> ledFromHere(long turn, BankCaller peers) {
    Map<BankMachine, List<Integer>> led = new LinkedHashMap<>();
    for (int p = 0; p < placement.partitions(); p++) {
      led.computeIfAbsent(placement.holders(p).getFirst(), _ -> new ArrayList<>()).add(p);
    }
    List<BankMachine> local =
        led.keySet().stream()
            .filter(machine -> !down.contains(machine.getName()))
            .filter(machine -> peers.isLocal(machine.getAddress()))
            .toList();
    return local.isEmpty()
        ? List.of()
        : led.getOrDefault(local.get(Math.floorMod(turn, local.size())), List.of());
  }

  /** Two, except in a bank of one machine. */
  int leastCopies() {
    return Math.min(2, placement.copies());
  }
}
