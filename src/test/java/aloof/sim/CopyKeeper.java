package aloof.sim;

import aloof.model.Refusal;
import aloof.proto.LoadReceipt;
import aloof.proto.RunRecord;
import aloof.proto.TakeOver;
import aloof.rpc.CopyId;
import aloof.sim.World.Site;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** A bank's administrator and the operator, who make, name and vouch for its copies in a calm. */
final class CopyKeeper {
  private final Trial trial;
  private final Simulation sim;
  private final Site site;
  private final Disasters disasters;

  CopyKeeper(Trial trial, Site site, Disasters disasters) {
    this.trial = trial;
    this.sim = trial.sim;
    this.site = site;
    this.disasters = disasters;
  }

  void actInRandomOrder(int acts) {
    List<Runnable> all = List.of(this::drill, this::relocate, this::relocateTooEarly, this::vouch);
    for (int act = 0; act < acts; act++) {
      sim.pick(all).run();
    }
  }

  /** With production's keys, and while production can't show that it is still there. */
  void drill() {
    SiteImage image = disasters.takeImage();
    boolean empty = sim.chance(0.5);
    Site drill = newCopy(empty ? SiteImage.EMPTY : image, "drill as another copy");
    Runnable mendLive = disasters.cutOff(site);
    Runnable mendDrill = disasters.cutOff(drill);
    Disasters.started(drill);
    sim.runFor(sim.millis(5000, 20_000));
    if (empty && sim.chance(0.5)) {
      disasters.restoreOn(drill, image);
    } else if (sim.chance(0.5)) {
      var _ = disasters.storeALoad(drill);
    }
    mendDrill.run();
    disasters.awaitTurnedAway(drill);
    mendLive.run();
  }

  /** The old machines come back afterwards. */
  void relocate() {
    SiteImage image = disasters.takeImage();
    Site old = disasters.copyOf(image, "bank relocated");
    site.hosts.forEach(Host::kill);
    site.copyId = newId();
    site.hosts.forEach(host -> host.port++);
    Disasters.started(site);
    disasters.makeLive(() -> takeOver(site, 0));
    disasters.awaitTurnedAway(Disasters.started(old));
  }

  /** The old machines run on, and acknowledge a load. */
  void relocateTooEarly() {
    Site moved = Disasters.started(newCopy(disasters.takeImage(), "take-over refused"));
    disasters.awaitTurnedAway(moved);
    LoadReceipt later = acknowledgeALoad();
    String said = refusalOf(() -> takeOver(moved, 0));
    sim.check(said.contains("--give-up " + later.getPosition()), "A take-over gave '%s'", said);
  }

  /** The old machines are lost after all, and the load that the new ones lack is given up. */
  void giveUp() {
    SiteImage image = disasters.takeImage();
    long last = acknowledgeALoad().getPosition();
    Site old = disasters.copyOf(disasters.takeImage(), "load given up");
    site.copyId = newId();
    site.hosts.forEach(host -> host.port++);
    disasters.putBack(image, false);
    disasters.makeLive(
        () -> {
          long tooLittle = sim.chance(0.5) ? 0 : last - 1;
          String said = attempt(() -> takeOver(site, tooLittle));
          sim.check(said.contains("--give-up " + last), "Giving up too little gave '%s'", said);
          takeOver(site, last);
        });
    if (sim.chance(0.5)) {
      disasters.awaitTurnedAway(Disasters.started(old));
    }
    RunRecord run = trial.checkRunEnds();
    sim.check(
        run.getWaitingForList().contains(site.name),
        "A run went on without a load that was given up: %s",
        run);
    trial.perform("the loss to be accepted", trial.analyst.membership::acceptLosses);
    disasters.awaitTurnedAway(Disasters.started(old));
    run = trial.checkRunEnds();
    sim.check(
        !trial.analyst.membership.explains(run),
        "A load that was given up still stops runs: %s",
        run);
  }

  void vouch() {
    sim.mark("last load confirmed");
    LoadReceipt last = acknowledgeALoad();
    sim.check(vouch(last).isEmpty(), "The last receipt was refused");
    LoadReceipt lost = last.toBuilder().setPosition(last.getPosition() + 1).build();
    sim.check(vouch(lost).contains("has lost data"), "A receipt that the bank lacks was taken");
  }

  /** Returns the refusal, or the empty string. */
  String vouch(LoadReceipt last) {
    SimProcess process = sim.process(site.clientName());
    var said =
        process.fork(
            "confirm",
            () ->
                attempt(
                    () ->
                        site.confirmer(process, false)
                            .confirmAsLast(last.getKey(), last.getPosition())));
    trial.finish("the administrator's word", List.of(said));
    sim.runFor(Duration.ofSeconds(1));
    return said.join();
  }

  Site newCopy(SiteImage image, String mark) {
    Site copy = disasters.copyOf(image, mark);
    copy.copyId = newId();
    return copy;
  }

  private CopyId newId() {
    return new CopyId(sim.random().nextLong() | 1);
  }

  private LoadReceipt acknowledgeALoad() {
    Loader loader = trial.loaders.get(site.number);
    Change load = loader.load(1);
    var newest = new AtomicReference<LoadReceipt>();
    Runnable script =
        () -> {
          loader.store(load);
          newest.set(loader.newestReceipt());
        };
    trial.finish("a load", List.of(trial.fork(script)));
    LoadReceipt receipt = newest.get();
    String said = disasters.confirm(site, receipt, false);
    sim.check(said.isEmpty(), "The live copy can't acknowledge: %s", said);
    return receipt;
  }

  private void takeOver(Site copy, long giveUp) {
    trial.analyst.membership.takeOver(
        TakeOver.newBuilder().setBank(site.name).setCopy(copy.copyId.value()).setGiveUp(giveUp));
  }

  private String refusalOf(Runnable command) {
    var said = new StringBuilder();
    trial.finish("the operator's word", List.of(trial.fork(() -> said.append(attempt(command)))));
    return said.toString();
  }

  private static String attempt(Runnable command) {
    try {
      command.run();
      return "";
    } catch (Refusal e) {
      return e.getMessage();
    }
  }
}
