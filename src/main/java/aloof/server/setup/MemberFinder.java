package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.ProcessEntry;
import aloof.proto.Seating;
import aloof.raft.membership.Member;
import aloof.raft.membership.Place;
import aloof.raft.membership.SeatGossip;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds, for a command, the processes that hold the seats of a site's Raft group today.
 *
 * <p>A drill may run on any host that the site has left, and would acknowledge loads. So a folder
 * stays with the copy that it remembers. It goes over to another only if that answers at a
 * remembered member's address, and its own copy nowhere. It calls no address that has answered from
 * another {@link Place} than the one that it was written for.
 */
public final class MemberFinder {
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final List<ProcessEntry> processes;
  private final long place;
  private final SeatingFile memo;
  private final Supplier<Network> network;
  private final Scheduler scheduler;
  private final Consumer<String> notices;

  // Guarded by this.
  private final Set<String> atOtherPlaces = new TreeSet<>();
  private Seating remembered;
  private Seating current;
  private boolean unsaved;
  private boolean asked;
  private boolean warned;
  private long nextLook;

  /**
   * @param processes those of the site that the folder lists
   * @param memo the seating that the folder's commands last found
   */
  MemberFinder(
      List<ProcessEntry> processes,
      long place,
      SeatingFile memo,
      Supplier<Network> network,
      Scheduler scheduler,
      Consumer<String> notices) {
    this.processes = processes;
    this.place = place;
    this.memo = memo;
    this.network = network;
    this.scheduler = scheduler;
    this.notices = notices;
    Seating stored = memo.read();
    remembered =
        stored.getHoldersCount() > 0 && stored.getPlace() == place
            ? stored
            : new Seats(founders(processes)).current();
    current = remembered;
    nextLook = scheduler.nanos() + WAIT.toNanos();
  }

  /** The members that a site began with. */
  public static List<Member> founders(List<ProcessEntry> processes) {
    return processes.stream()
        .filter(entry -> entry.getBank().isEmpty() || !entry.getApi().isEmpty())
        .map(entry -> new Member(entry.getName(), entry.getAddress()))
        .toList();
  }

  /** Without asking anyone. */
  synchronized List<String> known() {
    return Seats.addresses(callable());
  }

  private synchronized Seating callable() {
    Seating.Builder seating = current.toBuilder();
    seating.getHoldersBuilderList().stream()
        .filter(holder -> atOtherPlaces.contains(holder.getAddress()))
        .forEach(holder -> holder.setAddress(Place.NOWHERE));
    return seating.build();
  }

  private synchronized boolean isAtOwnPlace(String address, Seating told) {
    if (told.getPlace() == place) {
      atOtherPlaces.remove(address);
      return true;
    }
    atOtherPlaces.add(address);
    return false;
  }

  /** The same, but it asks before the first call, and then in the background now and then. */
  List<String> follow() {
    if (!hasAsked()) {
      return Seats.addresses(ask());
    }
    if (due()) {
      scheduler.start("find members", this::ask);
    }
    return known();
  }

  /** Asks the site. If nobody answers soon, it returns what was known. */
  Seating ask() {
    Search search = new Search(recall());
    try {
      search.run();
    } catch (Refusal _) {
      // The folder's key is unusable, which any call that matters will report.
    }
    return result();
  }

  /** Another command of the folder may have followed the site further. */
  private synchronized Seating recall() {
    Seating stored = memo.read();
    if (stored.getPlace() == place && stored.getVersion() > remembered.getVersion()) {
      advance(stored);
    }
    return remembered;
  }

  private synchronized void advance(Seating told) {
    // At the same version too: until a seat is handed over, the members' configs say where it is.
    if (continues(told, remembered)) {
      remember(told);
    }
  }

  private synchronized void remember(Seating told) {
    current = told.toBuilder().clearHearsay().build();
    unsaved |= !current.equals(remembered);
    remembered = current;
  }

  private synchronized void useForNow(Seating told) {
    current = told;
  }

  private synchronized Seating result() {
    asked = true;
    unsaved = unsaved && !memo.write(remembered);
    return callable();
  }

  private synchronized void warn(Optional<String> stranger) {
    if (warned || (stranger.isEmpty() && atOtherPlaces.isEmpty())) {
      return;
    }
    warned = true;
    notices.accept(
        "The site is silent at %s, and another copy of it answers at %s. Unless that is a drill, %s and try again."
            .formatted(
                String.join(", ", Seats.addresses(current)),
                stranger.orElseGet(() -> String.join(", ", atOtherPlaces)),
                stranger.isPresent()
                    ? "delete " + memo.path()
                    : "have this folder written anew with aloof setup key or setup site,"));
  }

  private synchronized boolean hasAsked() {
    return asked;
  }

  private synchronized boolean due() {
    boolean due = scheduler.nanos() - nextLook >= 0;
    if (due) {
      nextLook = scheduler.nanos() + WAIT.toNanos();
    }
    return due;
  }

  private static boolean continues(Seating told, Seating known) {
    return known.getFounding() != 0
        && told.getFounding() == known.getFounding()
        && told.getVersion() >= known.getVersion();
  }

  /** One round of questions, which asks each address once. */
  private final class Search {
    private final Seating from;
    private final List<String> members;
    private final Map<String, CompletableFuture<?>> questions = new HashMap<>();
    private final Map<String, Seating> answers = new ConcurrentSkipListMap<>();
    private final CompletableFuture<Void> found = new CompletableFuture<>();
    private final CompletableFuture<Void> agreed = new CompletableFuture<>();

    Search(Seating from) {
      this.from = from;
      members = Seats.addresses(from);
    }

    void run() {
      boolean founded = from.getFounding() != 0;
      askAlso(members);
      if (!found.isDone() && (founded || answers.isEmpty())) {
        askAlso(processes.stream().map(ProcessEntry::getAddress).toList());
      }
      Optional<Seating> other = found.isDone() ? Optional.empty() : likeliest(founded);
      if (founded) {
        other.ifPresent(copy -> askAlso(Seats.addresses(copy)));
      }
      if (found.isDone()) {
        return;
      }
      other.ifPresentOrElse(copy -> goOver(copy, founded), this::warnOfStranger);
    }

    /** Blank disks, or a lone old one, say too little for the folder to forget what it knew. */
    private void goOver(Seating copy, boolean founded) {
      if (copy.getFounding() == 0
          ? !founded && copy.getVersion() > from.getVersion()
          : !founded || mostAnswerLike(copy, Seats.addresses(copy))) {
        remember(copy);
      } else {
        useForNow(copy);
      }
    }

    private void warnOfStranger() {
      warn(
          answers.entrySet().stream()
              .filter(answer -> !Seats.addresses(answer.getValue()).equals(members))
              .map(Map.Entry::getKey)
              .findFirst());
    }

    private Optional<Seating> likeliest(boolean onlyOfMembers) {
      Map<String, Seating> heard = new TreeMap<>(answers);
      if (onlyOfMembers) {
        heard.keySet().retainAll(members);
      }
      return heard.values().stream()
          .max(
              Comparator.comparing((Seating told) -> told.getFounding() != 0)
                  .thenComparingLong(told -> answersLike(told, heard.keySet()))
                  .thenComparingLong(Seating::getVersion));
    }

    private boolean mostAnswerLike(Seating told, List<String> addresses) {
      return 2 * answersLike(told, addresses) > addresses.size();
    }

    private long answersLike(Seating told, Collection<String> addresses) {
      return addresses.stream()
          .map(answers::get)
          .filter(answer -> answer != null && answer.getFounding() == told.getFounding())
          .count();
    }

    private void askAlso(List<String> addresses) {
      var all =
          addresses.stream()
              .map(address -> questions.computeIfAbsent(address, this::question))
              .toArray(CompletableFuture<?>[]::new);
      scheduler.await(CompletableFuture.anyOf(found, agreed, CompletableFuture.allOf(all)), WAIT);
    }

    private CompletableFuture<?> question(String address) {
      return SeatGossip.ask(network.get(), address)
          .thenAccept(told -> hear(address, told))
          .exceptionally(_ -> null);
    }

    private void hear(String address, Seating told) {
      if (!isAtOwnPlace(address, told)) {
        return;
      }
      answers.put(address, told);
      // A machine without a seat repeats the last seating also after its site was emptied.
      if (continues(told, from)
          && (members.contains(address) || told.getVersion() > from.getVersion())) {
        advance(told);
        found.complete(null);
      } else if (from.getFounding() == 0 && mostAnswerLike(told, members)) {
        agreed.complete(null);
      }
    }
  }
}
