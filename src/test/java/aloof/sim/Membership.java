package aloof.sim;

import aloof.ledger.Coverage;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.AdmitBank;
import aloof.proto.BankTally;
import aloof.proto.ChangeSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TakeOver;
import aloof.sim.World.Site;
import aloof.solve.shard.Holdings;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The operator admitting and removing banks and accepting their losses, and what must follow. */
final class Membership {
  private final Simulation sim;
  private final World world;
  private final Referee referee;
  private final Analyst analyst;

  /** As the operator has been told. */
  private final Set<String> members = new TreeSet<>();

  private final Set<String> everRemoved = new TreeSet<>();

  /** By bank: when it may have been no member, in the simulation's nanoseconds. */
  private final Map<String, RangeSet<Long>> out = new HashMap<>();

  private final Set<String> everLeftOut = new TreeSet<>();
  private final SplittableRandom absences;

  /** Odd while a change is under way. */
  private int steps;

  private boolean held;

  Membership(World world, Referee referee, Analyst analyst) {
    this.sim = world.sim;
    this.world = world;
    this.referee = referee;
    this.analyst = analyst;
    this.absences = new SplittableRandom(sim.seed).split();
    world.sites.subList(0, world.founders).forEach(site -> members.add(site.name));
    for (Site site : world.sites) {
      out.put(
          site.name, TreeRangeSet.create(isMember(site) ? List.of() : List.of(Range.<Long>all())));
    }
  }

  boolean isMember(Site site) {
    return members.contains(site.name);
  }

  boolean hasLeft(Site site) {
    return everRemoved.contains(site.name) && !isMember(site);
  }

  /** Does something to a member while no bank joins or leaves, or nothing if one is about to. */
  void whileMember(Site site, Runnable event) {
    if (steps % 2 == 0 && isMember(site)) {
      held = true;
      event.run();
      held = false;
    }
  }

  /** Admits a bank that is out, or removes one that is in. */
  void change() {
    change(sim.pick(world.sites).name);
  }

  void change(String bank) {
    boolean leaves = members.contains(bank);
    if (held || steps % 2 == 1 || (leaves && members.size() == 1)) {
      return;
    }
    steps++;
    ChangeSettings.Builder change = ChangeSettings.newBuilder();
    if (leaves) {
      everRemoved.add(bank);
      out.get(bank).add(Range.atLeast(sim.nanos()));
      change.setRemove(bank);
    } else {
      change.getAdmitBuilder().setName(bank);
    }
    commit(change);
    if (leaves) {
      members.remove(bank);
    } else {
      members.add(bank);
      out.get(bank).remove(Range.greaterThan(sim.nanos()));
    }
    sim.note("the members are " + members);
    sim.mark(leaves ? "bank removed" : "bank admitted");
    steps++;
  }

  /** Accepts the losses that the coordinators know of. */
  void acceptLosses() {
    long asked = sim.nanos();
    for (String bank :
        new TreeSet<>(
            analyst.persist(analyst.client()::overview).getStatus().getBehindMap().keySet())) {
      Site site = world.site(bank);
      sim.check(referee.books(site).rolledBack || site.missedRebuild, "%s is called behind", bank);
      try {
        commit(ChangeSettings.newBuilder().setAcceptLoss(bank));
        sim.mark("loss accepted");
      } catch (Refusal e) {
        sim.check(
            explains(e.getMessage(), asked, 0), "A loss was not accepted: %s", e.getMessage());
      }
    }
  }

  void takeOver(TakeOver.Builder word) {
    commit(ChangeSettings.newBuilder().setTakeOver(word));
  }

  /** Brings emptied coordinators, which know the banks of their configs, up to date. */
  void repeatChanges() {
    for (Site site : world.sites) {
      if (site.number >= world.founders && (isMember(site) || everRemoved.contains(site.name))) {
        commit(ChangeSettings.newBuilder().setAdmit(AdmitBank.newBuilder().setName(site.name)));
      }
    }
    Sets.difference(everRemoved, members)
        .forEach(bank -> commit(ChangeSettings.newBuilder().setRemove(bank)));
  }

  /** Under one key, or an attempt that was given up could undo a later change. */
  void commit(ChangeSettings.Builder change) {
    ChangeSettings keyed = change.setKey(analyst.client().newKey()).build();
    analyst.persist(() -> analyst.client().change(keyed));
  }

  /** Now and then leaves some of the members out of a question, up or down. */
  Question perhapsWithout(Question question) {
    Question.Builder asked = question.toBuilder();
    List<String> rest = new ArrayList<>(members);
    while (rest.size() > 1 && absences.nextInt(4) == 0) {
      asked.addWithout(rest.remove(absences.nextInt(rest.size())));
    }
    everLeftOut.addAll(asked.getWithoutList());
    return asked.build();
  }

  /** Checks that a run which starts now, on a new snapshot, covers the members that it asks for. */
  Consumer<RunRecord> expectBanks(Question asked) {
    int before = steps;
    return run -> {
      List<String> banks = Lists.transform(run.getTally().getBanksList(), BankTally::getBank);
      sim.check(
          steps != before
              || steps % 2 == 1
              || banks.equals(Coverage.less(List.copyOf(members), asked.getWithoutList())),
          "A new run covers %s, not %s",
          banks,
          members);
    };
  }

  /** Whether a run ended because of the banks that it names. */
  boolean explains(RunRecord run) {
    return run.getWaitingForCount() > 0
        && run.getWaitingForList().stream().allMatch(run.getReason()::contains)
        && explainsReason(run);
  }

  boolean explainsReason(RunRecord run) {
    long after = run.getQuestion().getWindow().getAfter();
    boolean aboutAfter = run.getReason().contains(" no longer has snapshot " + after + ":");
    return explains(
        run.getReason(),
        referee.beginnings.of(run),
        aboutAfter ? after : run.getQuestion().getSnapshot());
  }

  /**
   * Whether a reason names a bank that has really left or been put back.
   *
   * @param asked when the request began. What was over by then excuses nothing
   * @param snapshot the one that it is about, or 0
   */
  boolean explains(String reason, long asked, long snapshot) {
    long cut = snapshot == 0 ? asked : referee.beginnings.ofSnapshot(snapshot);
    for (Site site : world.sites) {
      for (String cause : causes(site, asked, snapshot, cut)) {
        if (reason.contains(site.name + cause)) {
          sim.mark("told that a bank" + cause.replace("'", ""));
          return true;
        }
      }
    }
    // Some were left out of the snapshot, and the rest out of its run.
    if (reason.endsWith("can't leave out every bank.")) {
      return !everLeftOut.isEmpty();
    }
    if (reason.equals(Holdings.MISFITS)) {
      return world.sites.stream().anyMatch(this::mayHaveMisfits);
    }
    // What a bank's own analyst is told of a snapshot that the bank no longer holds.
    return reason.endsWith("is unknown or retired.")
        && world.sites.stream().anyMatch(site -> mayLackPins(site, cut));
  }

  private List<String> causes(Site site, long asked, long snapshot, long cut) {
    Books books = referee.books(site);
    List<String> causes = new ArrayList<>();
    if (everRemoved.contains(site.name) && wasOutSince(site, asked)) {
      causes.addAll(List.of(" has left", "' is not a member"));
    }
    if (books.rolledBack && (site.closed || books.mayHaveBeenBehindSince(asked))) {
      causes.add(" has lost acknowledged data");
    }
    if (mayLackPins(site, cut)) {
      causes.add(" no longer has snapshot");
    }
    if (site.missedRebuild) {
      causes.add(" may have lost acknowledged data");
    }
    if (site.closed) {
      causes.addAll(List.of(" is the live one", " was restored"));
    }
    if (mayHaveMisfits(site)) {
      causes.add(" has records that don't fit");
    }
    // The ledger's stricter policy also overrules a looser change since the loss.
    if (missedItsSchema(site, snapshot)
        && (site.takesAnySchemaSince >= asked
            || books.lostSince(site.takesAnySchemaSince)
            || (books.rolledBack && books.mayHaveBeenBehindSince(site.takesAnySchemaSince)))) {
      causes.add(" has not agreed to the snapshot's schema");
    }
    // A snapshot from before its time.
    if (wasOutSince(site, Math.min(asked, cut))) {
      causes.add("' can't be left out");
    }
    // A member's request on a snapshot that was cut for a provisional list.
    if (everLeftOut.contains(site.name)) {
      causes.add(", which only the operator may do");
    }
    return causes;
  }

  /** Such a bank may have missed a change of schema. */
  private boolean mayHaveMisfits(Site site) {
    return referee.beginnings.schemaHasChanged()
        && (referee.books(site).rolledBack || wasOutSince(site, 0));
  }

  private boolean mayLackPins(Site site, long cut) {
    return referee.books(site).lostSince(cut)
        || (everRemoved.contains(site.name) && wasOutSince(site, cut));
  }

  /** A bank that has lost its catalog since it returned no longer knows that it had the schema. */
  private boolean missedItsSchema(Site site, long snapshot) {
    Schema schema = referee.schemaOf(snapshot);
    return schema != null
        && referee.beginnings.of(schema).stream()
            .anyMatch(
                inForce ->
                    out.get(site.name).contains(inForce)
                        || (referee.books(site).rolledBack && wasOutSince(site, inForce)));
  }

  private boolean wasOutSince(Site site, long nanos) {
    return out.get(site.name).intersects(Range.atLeast(nanos));
  }
}
