package aloof.coordinator;

import aloof.gateway.privacy.Admission;
import aloof.ledger.History;
import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.solve.consortium.Banks;
import aloof.solve.protocol.BrokenInvariant;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The banks of one run, as its solver calls them. It knows whom the run waits for. */
final class RunBanks implements Banks {
  private final RunRecord run;
  private final LeaderTerm lead;
  private final Runnable onTraffic;
  private final NavigableMap<String, BankSession> lines = new TreeMap<>();
  private final List<BankSession.Session> firstLinks;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private volatile boolean decided;
  private volatile boolean wereCalled;

  // When a stop was last looked for in vain. A look reads every bank, and each call asks for one.
  private volatile long policyClearAt = -1;
  private volatile CompletableFuture<Void> membersClearUntil =
      CompletableFuture.completedFuture(null);

  // Guarded by this: the calls in flight, and the banks whose last call failed.
  private final List<String> called = new ArrayList<>();
  private final Set<String> failing = new TreeSet<>();

  RunBanks(RunRecord run, LeaderTerm lead, Collection<BankSession> sessions, Runnable onTraffic) {
    this.onTraffic = onTraffic;
    this.run = run;
    this.lead = lead;
    decided = !Admission.isMembers(run);
    sessions.forEach(line -> lines.put(line.bank(), line));
    firstLinks = sessions.stream().map(BankSession::open).filter(Objects::nonNull).toList();
  }

  /** Whether a bank has been without its link. Nobody counts the dials that give it none. */
  boolean haveDialed() {
    return firstLinks.stream().filter(BankSession.Session::isOpen).count() < lines.size();
  }

  @Override
  public List<String> names() {
    return List.copyOf(lines.keySet());
  }

  /** A call to an absent bank waits for it, so that it goes out the moment the bank is back. */
  @Override
  public CompletableFuture<BankReply> call(String bank, BankRequest request) {
    // The bank has the whole question in its copy of the history.
    BankRequest brief =
        request.toBuilder().setQuestion(History.brief(request.getQuestion())).build();
    noteCall(bank);
    return lead.scheduler.fork("call " + bank, () -> callWhenReady(line(bank), brief));
  }

  private BankReply callWhenReady(BankSession line, BankRequest request) {
    boolean answered = false;
    try {
      while (!isClosed() && !mayCall(line)) {
        Optional<BrokenInvariant> broken = line.broken();
        if (broken.isPresent()) {
          throw broken.get();
        }
        lead.changed.until(
            () -> isClosed() || mayCall(line) || line.broken().isPresent(), LeaderTerm.IDLE);
      }
      if (isClosed() || policyStop().isPresent()) {
        throw new Unavailable("The run has stopped.");
      }
      onTraffic.run();
      BankReply reply = line.solve(request, closed);
      answered = true;
      return reply;
    } finally {
      noteAnswer(line.bank(), answered);
      onTraffic.run();
    }
  }

  private boolean mayCall(BankSession line) {
    return line.isReadyFor(run) && undecided().isEmpty();
  }

  /** Any bank may decline a member's run, so none is asked before all have heard of it. */
  private List<String> undecided() {
    if (decided) {
      return List.of();
    }
    List<String> unheard = names().stream().filter(bank -> !line(bank).isReadyFor(run)).toList();
    if (unheard.isEmpty()) {
      decided = true;
    }
    return unheard;
  }

  Optional<MemberStop> memberStop() {
    return MemberStop.find(run, lead.ledger, lines.values());
  }

  /** False while nothing has changed since there was no {@link #memberStop}. */
  boolean mayHaveMemberStop() {
    if (!membersClearUntil.isDone()) {
      return false;
    }
    CompletableFuture<Void> change = lead.changed.next();
    if (memberStop().isPresent()) {
      return true;
    }
    membersClearUntil = change;
    return false;
  }

  Optional<PolicyStop> policyStop() {
    long changes = lead.policyChanges.get();
    if (changes == policyClearAt) {
      return Optional.empty();
    }
    Optional<PolicyStop> stop = PolicyStop.find(run, accounts(), lead.history);
    if (stop.isEmpty()) {
      policyClearAt = changes;
    }
    return stop;
  }

  NavigableMap<String, RunAccount> accounts() {
    return Maps.transformValues(lines, line -> line.account(run.getQuestion().getRun()));
  }

  /** Fails the calls in flight and all later ones. */
  void close() {
    closed.complete(null);
    lead.changed.fire();
  }

  boolean isClosed() {
    return closed.isDone();
  }

  BankSession line(String bank) {
    return Objects.requireNonNull(lines.get(bank), bank);
  }

  List<String> unreachable() {
    return lines.values().stream().filter(line -> !line.isLinked()).map(BankSession::bank).toList();
  }

  boolean wereCalled() {
    return wereCalled;
  }

  /** The banks that owe an answer. */
  List<String> busy() {
    List<String> unheard = undecided();
    return unheard.isEmpty() ? owing() : unheard;
  }

  private synchronized List<String> owing() {
    return names().stream().filter(b -> called.contains(b) || failing.contains(b)).toList();
  }

  private synchronized void noteCall(String bank) {
    wereCalled = true;
    called.add(bank);
  }

  private synchronized void noteAnswer(String bank, boolean answered) {
    called.remove(bank);
    if (answered) {
      failing.remove(bank);
    } else {
      failing.add(bank);
    }
  }
}
