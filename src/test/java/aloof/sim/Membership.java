package aloof.sim;

import aloof.ledger.Coverage;
import aloof.model.Refusal;
import aloof.proto.AdmitBank;
import aloof.proto.BankTally;
import aloof.proto.ChangeSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TakeOver;
import aloof.sim.World.Site;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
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
    String bank = sim.pick(world.sites).name;
    boolean leaves = members.contains(bank);
    if (held || steps % 2 == 1 || (leaves && members.size() == 1)) {
      return;
    }
    steps++;
    ChangeSettings.Builder change = ChangeSettings.newBuilder();
    if (leaves) {
      everRemoved.add(bank);
      change.setRemove(bank);
    } else {
      change.getAdmitBuilder().setName(bank);
    }
    commit(change);
    var _ = leaves ? members.remove(bank) : members.add(bank);
    sim.note("the members are " + members);
    sim.mark(leaves ? "bank removed" : "bank admitted");
    steps++;
  }

  /** Accepts the losses that the coordinators know of. */
  void acceptLosses() {
    for (String bank :
        new TreeSet<>(
            analyst.persist(analyst.client()::overview).getStatus().getBehindMap().keySet())) {
      Site site = world.site(bank);
      sim.check(referee.books(site).rolledBack || site.missedRebuild, "%s is called behind", bank);
      try {
        commit(ChangeSettings.newBuilder().setAcceptLoss(bank));
        sim.mark("loss accepted");
      } catch (Refusal e) {
        sim.check(explains(e.getMessage()), "A loss was not accepted: %s", e.getMessage());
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
        && explains(run.getReason());
  }

  /** Whether a reason names a bank that has really left or been put back. */
  boolean explains(String reason) {
    for (Site site : world.sites) {
      List<String> causes = new ArrayList<>();
      if (everRemoved.contains(site.name)) {
        causes.addAll(List.of(" has left", "' is not a member", " no longer has snapshot"));
      }
      if (referee.books(site).rolledBack) {
        causes.addAll(List.of(" has lost acknowledged data", " no longer has snapshot"));
      }
      if (site.missedRebuild) {
        causes.add(" may have lost acknowledged data");
      }
      if (site.closed) {
        causes.addAll(List.of(" is the live one", " was restored"));
      }
      // Such a bank may have missed a change of schema.
      if (!causes.isEmpty() || site.number >= world.founders) {
        causes.add(" has records that don't fit");
      }
      if (everRemoved.contains(site.name) || site.number >= world.founders) {
        causes.add(" has not agreed to the snapshot's schema");
      }
      // A snapshot from before its time.
      if (everRemoved.contains(site.name) || site.number >= world.founders) {
        causes.add("' can't be left out");
      }
      // A member's request on a snapshot that was cut for a provisional list.
      if (everLeftOut.contains(site.name)) {
        causes.add(", which only the operator may do");
      }
      for (String cause : causes) {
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
    // What a bank's own analyst is told of a snapshot that the bank no longer holds.
    return reason.endsWith("is unknown or retired.")
        && (!everRemoved.isEmpty()
            || world.sites.stream().anyMatch(site -> referee.books(site).rolledBack));
  }
}
