package aloof.sim;

import aloof.ledger.Ledger;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.proto.DisclosureBatch;
import aloof.proto.DisclosureCommand;
import aloof.proto.LedgerCommand;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import aloof.sim.World.Site;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Holds what leaves one bank against its limits, through all its losses. It takes from the bank's
 * log only which account paid for a record. No trial lasts 12 hours, so the bank may open one
 * account, a spare one for the schedule, one for each grant, and one for each day that a test
 * skips. {@link CapCount} checks the sum without the bank's word.
 */
final class LimitWatch {
  static final int ALLOWANCE = 2000;

  /** An account has one full list and one window, and both again for each scheduled night. */
  private record Place(long account, long scheduledNight, boolean windowed) {}

  private record Asked(long snapshot, TimeWindow window) {}

  private final World world;
  private final Site site;
  private final long cap;
  private final CapCount count;
  private final Table<Long, RecordId, DisclosureBatch> logged = HashBasedTable.create();
  private final Map<Long, Long> atLedger = new HashMap<>();
  private final Set<RecordId> all = new HashSet<>();
  private final SetMultimap<Long, RecordId> byRun = HashMultimap.create();
  private final SetMultimap<Long, RecordId> byAccount = HashMultimap.create();
  private final Map<Place, Asked> lists = new HashMap<>();
  private boolean scheduled;
  private int firstInOtherRuns;
  private int withoutAccount;

  LimitWatch(World world, Site site) {
    this.world = world;
    this.site = site;
    cap = world.plan.cap().orElse(Limits.defaultDisclosureCap(0));
    count = new CapCount(world, site, cap);
    site.group.observe(
        (machine, command, reply) -> {
          if (machine.equals("disclosures") && !reply.isEmpty()) {
            DisclosureBatch batch = DisclosureCommand.parseFrom(command).getBatch();
            noteLogged(batch);
          }
        });
    world.ledger.observe(
        (machine, command, _) -> {
          if (machine.equals(Ledger.NAME)) {
            applied(LedgerCommand.parseFrom(command));
          }
        });
  }

  private void noteLogged(DisclosureBatch batch) {
    List<RecordId> ids = batch.getIdsList().stream().map(RecordId::new).toList();
    ids.forEach(id -> logged.put(batch.getRun(), id, batch));
    if (!ids.isEmpty()) {
      RunRecord run =
          site.gateways.values().stream()
              .flatMap(gateway -> gateway.history().run(batch.getRun()).stream())
              .findFirst()
              .orElseThrow();
      count.logged(run, isAgreed(run), ids);
    }
  }

  private void applied(LedgerCommand command) {
    if (command.getSettings().hasSchedule()) {
      count.noteSchedule();
    } else if (command.hasFire()) {
      count.noteNight(command.getFire().getDueAt());
    }
    scheduled |= command.hasFire();
    if (command.getRequestedBy().equals(site.name)) {
      command
          .getSpent()
          .getRunsList()
          .forEach(run -> atLedger.merge(run.getRun(), run.getRecords(), Math::max));
    }
  }

  /** Returns how many distinct records have left in all. */
  int leave(RunRecord run, List<RecordId> ids) {
    count.leave(run, ids);
    long number = run.getQuestion().getRun();
    byRun.putAll(number, ids);
    check(byRun.get(number).size() <= cap, "passed its cap in one run");
    check(
        byRun.get(number).size() <= atLedger.getOrDefault(number, 0L),
        "sent a record before the ledger had its count");
    for (RecordId id : ids) {
      DisclosureBatch batch = logged.get(number, id);
      boolean first = all.add(id);
      if (batch.getSource() == DisclosureBatch.Source.CAP) {
        charge(batch.getAccount(), id);
        checkAccount(run, batch.getAccount());
      } else if (first) {
        checkWithoutAccount(run, id);
      }
    }
    return all.size();
  }

  private void charge(long account, RecordId id) {
    byAccount.put(account, id);
    check(byAccount.get(account).size() <= cap, "passed its cap in one account");
  }

  /** Another run may have paid for the record, and ended before it sent it. It still counts. */
  private void checkWithoutAccount(RunRecord run, RecordId id) {
    Question question = run.getQuestion();
    Collection<DisclosureBatch> batches = logged.column(id).values();
    Optional<DisclosureBatch> paid =
        batches.stream().filter(batch -> batch.getSource() == DisclosureBatch.Source.CAP).findAny();
    paid.ifPresentOrElse(batch -> charge(batch.getAccount(), id), () -> withoutAccount++);
    check(
        (batches.size() == 1 ? all.size() : withoutAccount) <= cap,
        "passed its cap without a night's account");
    if (question.getMethod() != Question.Method.SCORE && (paid.isEmpty() || !isAgreed(run))) {
      check(++firstInOtherRuns <= ALLOWANCE, "passed its allowance");
    }
  }

  private void checkAccount(RunRecord run, long account) {
    Question question = run.getQuestion();
    check(
        isAgreed(run) && (run.getNight() != 0 || site.grants > 0),
        "gave a night's cap to another run");
    var asked = new Asked(question.getSnapshot(), question.getWindow());
    var place =
        new Place(account, run.getScheduledNight() ? run.getNight() : 0, question.hasWindow());
    check(lists.computeIfAbsent(place, _ -> asked).equals(asked), "gave a question two lists");
    int accounts = byAccount.keySet().size();
    check(
        accounts <= (scheduled ? 2 : 1) + site.grants + world.sim.jumped().toDays(),
        "opened too many accounts");
    if (accounts > 1) {
      world.sim.mark("a second night had its own cap");
    }
  }

  private void check(boolean holds, String what) {
    world.sim.check(holds, "%s %s", site.name, what);
  }

  private static boolean isAgreed(RunRecord run) {
    Question question = run.getQuestion();
    TimeWindow window = question.getWindow();
    // After a missed night, the schedule's window grows by what its late records reach back less.
    long missed =
        run.getScheduledNight() && window.getAfter() != 0
            ? run.getStanding().getLateMillis() - window.getLateMillis()
            : 0;
    return question.getMethod() == Question.Method.LADDER
        && question.getWithoutCount() == 0
        && question.getTop() <= 1000
        && question.getPerBank() <= (question.hasWindow() ? 100 : 0)
        && !question.hasNeighborsBefore()
        && window.getLateMillis() <= Duration.ofDays(7).toMillis()
        && question.getNeighbors() == 50
        && (!question.hasWindow()
            || (window.hasSince()
                && window.hasUntil()
                && window.getUntil() - window.getSince() - missed
                    <= Duration.ofHours(25).toMillis()));
  }
}
