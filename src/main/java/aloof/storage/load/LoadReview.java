package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.LoadCheckRequest;
import aloof.proto.PieceRef;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A loader's last step before the commit. For each partition, one machine looks for repeated ids
 * and counts the replaced rows. It and one more also confirm that they hold the load's pieces,
 * fetching any they lack: nothing repairs uncommitted pieces, and disks may have been lost since
 * the upload.
 */
final class LoadReview {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private static final class Part {
    final List<PieceRef> pieces = new ArrayList<>();
    final Set<String> confirmedBy = new HashSet<>();
    boolean compared;
  }

  /** What one machine is asked in a round. */
  private record Share(List<Part> compare, List<Part> keep) {}

  private final Uploader uploader;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final Map<Integer, Part> parts = new TreeMap<>();
  private final Set<String> failed = new HashSet<>();
  private String problem = "Too few machines answer.";
  private boolean patient;
  private long replaced;

  LoadReview(List<PieceRef> pieces, Uploader uploader, BankCaller peers, Scheduler scheduler) {
    this.uploader = uploader;
    this.peers = peers;
    this.scheduler = scheduler;
    pieces.forEach(p -> parts.computeIfAbsent(p.getPartition(), _ -> new Part()).pieces.add(p));
  }

  /** Returns how many stored rows the load replaces or deletes. */
  long run() {
    long start = scheduler.nanos();
    while (!parts.isEmpty()) {
      Uploader.Target target = uploader.target();
      Map<String, Share> plan = plan(target);
      if (!plan.isEmpty()) {
        ask(plan, target);
        parts.values().removeIf(p -> p.compared && p.confirmedBy.size() >= target.leastCopies());
      } else if (patient && scheduler.nanos() - start > BankCaller.PATIENCE.toNanos()) {
        throw new Unavailable("The load is not stored. " + problem);
      } else {
        // Every machine has had its turn. Now they get time to catch up.
        failed.clear();
        patient = true;
        scheduler.sleep(RETRY_PAUSE);
      }
    }
    return replaced;
  }

  private Map<String, Share> plan(Uploader.Target target) {
    Map<String, Share> plan = new TreeMap<>();
    parts.forEach(
        (partition, part) -> {
          boolean compare = !part.compared;
          int wanted = target.leastCopies() - part.confirmedBy.size();
          for (BankMachine machine :
              peers.bestFirst(target.placement().candidates(partition), target.down())) {
            boolean counts = !part.confirmedBy.contains(machine.getName());
            if (!failed.contains(machine.getName()) && (compare || (counts && wanted > 0))) {
              Share share =
                  plan.computeIfAbsent(
                      machine.getName(), _ -> new Share(new ArrayList<>(), new ArrayList<>()));
              (compare ? share.compare() : share.keep()).add(part);
              compare = false;
              wanted -= counts ? 1 : 0;
            }
          }
        });
    return plan;
  }

  private void ask(Map<String, Share> plan, Uploader.Target target) {
    Map<String, CompletableFuture<Long>> answers = new TreeMap<>();
    plan.forEach(
        (name, share) -> {
          String address = target.placement().machine(name).orElseThrow().getAddress();
          var builder =
              LoadCheckRequest.newBuilder()
                  .setTicket(uploader.ticket())
                  .setMinPosition(target.position())
                  .setPatient(patient);
          share.compare().forEach(part -> builder.addAllCompare(part.pieces));
          share.keep().forEach(part -> builder.addAllKeep(part.pieces));
          LoadCheckRequest request = builder.build();
          answers.put(
              name,
              scheduler.fork(
                  "check",
                  () -> peers.call(address, BankCalls.CHECK, request, TIMEOUT).getReplaced()));
        });
    plan.forEach(
        (name, share) -> {
          try {
            replaced += scheduler.join(Objects.requireNonNull(answers.get(name)));
            share.compare().forEach(part -> part.compared = true);
            share.compare().forEach(part -> part.confirmedBy.add(name));
            share.keep().forEach(part -> part.confirmedBy.add(name));
          } catch (Unavailable e) {
            failed.add(name);
            problem = String.valueOf(e.getMessage());
          }
        });
  }
}
