package aloof.sim;

import aloof.gateway.Gateway;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.proto.TakeOver;
import aloof.sim.World.Site;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What befalls one bank as a whole, in a calm or in a storm: it is emptied, put back from older
 * folders or restored, and other copies of it come to run beside it. None of those may ever get its
 * link.
 */
final class Disasters {
  private final Trial trial;
  private final Simulation sim;
  private final Site site;
  private final Books books;
  private final List<SiteImage> images = new ArrayList<>(List.of(SiteImage.EMPTY));
  private final List<Site> copies = new ArrayList<>();

  /** The images before this place are of incarnations that are shut out. */
  private int firstLive = 1;

  Disasters(Trial trial, Site site) {
    this.trial = trial;
    this.sim = trial.sim;
    this.site = site;
    books = trial.referee.books(site);
  }

  /** First the bank gets a minute's calm, so that it has reported all that it has. */
  SiteImage takeImage() {
    sim.runFor(Duration.ofMinutes(1));
    books.confirm(books.position());
    return SiteImage.of(site, books);
  }

  /** Keeps an image of the bank just as it is. */
  void keepImage() {
    images.add(SiteImage.of(site, books));
  }

  /**
   * Strikes a bank in a storm that is frozen: its clients are at work, and it may be unable to
   * report what it has just stored or sent.
   */
  void strikeInStorm() {
    int earlier = sim.random().nextInt(images.size());
    if (sim.chance(0.5)) {
      // Back at this image it lacks only what it stored in the cut, so no older mark gives it away.
      if (sim.chance(0.6)) {
        earlier = images.size();
        keepImage();
      }
      cutOff(site);
      sim.runFor(sim.millis(0, 20_000));
    }
    SiteImage now = SiteImage.of(site, books);
    if (books.awaitsTheLedger() || sim.chance(0.25)) {
      sim.mark("drill in a storm");
      Site drill = copyOf(SiteImage.EMPTY, "drill");
      // Until they are restored, they would pass for the emptied machines of a bank that is lost.
      Runnable mend = cutOff(drill);
      started(drill);
      sim.runFor(sim.millis(5000, 20_000));
      restoreOn(drill, now);
      mend.run();
      sim.runFor(sim.millis(0, 30_000));
    } else if (sim.chance(0.3) || (earlier > 0 && earlier < firstLive)) {
      sim.mark("bank lost in a storm, and restored");
      Runnable release = trial.loaders.get(site.number).hold();
      putBack(SiteImage.EMPTY, false);
      trial.world.network.heal();
      trial.nemesis.mend();
      restoreEmptied(earlier > 0 ? images.get(earlier) : now, this::takeOver);
      release.run();
      started(copyOf(now, "old machines returned"));
    } else {
      sim.mark("bank lost in a storm");
      goBack(earlier);
    }
  }

  /** Returns what lets the copy reach the coordinators again. */
  Runnable cutOff(Site copy) {
    return trial.world.network.cut(copy.hosts, trial.world.coordinators);
  }

  /** Keeps an image of the bank, and perhaps does something to it. A storm follows. */
  void strike() {
    int earlier = sim.random().nextInt(images.size());
    SiteImage now = takeImage();
    images.add(now);
    if (sim.chance(0.2)) {
      awaitTurnedAway(sim.chance(0.5) ? drill(now) : started(copyOf(now, "bank cloned")));
    } else if (sim.chance(0.3) || (earlier > 0 && earlier < firstLive)) {
      restore(earlier > 0 ? images.get(earlier) : now);
      Site old = copyOf(now, "old machines returned");
      sim.after(sim.millis(0, 20_000), () -> started(old));
    } else if (sim.chance(images.size() == 2 ? 0.4 : 0.9)) {
      goBack(earlier);
    } else {
      new CopyKeeper(trial, site, this).actInRandomOrder(3);
    }
  }

  private void goBack(int earlier) {
    sim.mark(earlier == 0 ? "bank emptied" : "bank rolled back");
    // Without their catalog, the machines that run on hold pieces and views of a lost history.
    putBack(images.get(earlier), earlier == 0 && sim.chance(0.5));
    firstLive = earlier == 0 ? images.size() : firstLive;
  }

  void putBack(SiteImage image, boolean onlyMembers) {
    World world = trial.world;
    image.putBack(
        site,
        site.hosts.stream().filter(host -> !onlyMembers || host.group != null).toList(),
        books);
    trial.nemesis.forgetBackups(site.hosts);
    trial.border.forgetUnreported(
        site, world.histories.get(world.coordinators.getFirst().name).runs(Integer.MAX_VALUE));
    started(site);
  }

  /** Empties the bank and restores it, and returns once it is the live incarnation. */
  void restore(SiteImage image) {
    restore(image, this::takeOver);
  }

  void restore(SiteImage image, Runnable takeOver) {
    putBack(SiteImage.EMPTY, false);
    restoreEmptied(image, takeOver);
  }

  private void takeOver() {
    var word = TakeOver.newBuilder().setBank(site.name);
    try {
      trial.analyst.membership.takeOver(word);
    } catch (Refusal e) {
      sim.check(
          !copies.isEmpty() && e.getMessage().contains("Name one with --copy"),
          "A take-over gave '%s'",
          e.getMessage());
      sim.mark("copy named after a refusal");
      trial.analyst.membership.takeOver(word.setCopy(site.copyId.value()));
    }
  }

  void restoreEmptied(SiteImage image) {
    restoreEmptied(image, this::takeOver);
  }

  private void restoreEmptied(SiteImage image, Runnable takeOver) {
    sim.mark("bank restored");
    // The emptied machines may have stood in for the bank by then.
    sim.runFor(sim.millis(5000, 20_000));
    books.restoring = image.books();
    site.closed = true;
    restoreOn(site, image);
    makeLive(takeOver);
  }

  /** Returns once the bank's machines, which wait or soon will, answer again. */
  void makeLive(Runnable takeOver) {
    site.closed = true;
    firstLive = images.size();
    awaitTurnedAway(site);
    trial.finish("the takeover", List.of(trial.fork(takeOver)));
    trial.expect("the restored bank to answer", () -> closed(site) == 0);
    sim.runFor(Duration.ofSeconds(5));
    site.closed = false;
    books.reopen();
  }

  void restoreOn(Site emptied, SiteImage image) {
    SimProcess process = sim.process(emptied.clientName());
    var done =
        process.fork(
            "restore",
            () -> {
              image.restoreOn(emptied, process);
              return true;
            });
    trial.finish("the restore", List.of(done));
    done.join();
    sim.runFor(Duration.ofMillis(500));
  }

  /** Restores a backup beside the running bank. */
  Site drill(SiteImage image) {
    Site drill = started(copyOf(SiteImage.EMPTY, "drill"));
    sim.runFor(sim.millis(5000, 20_000));
    restoreOn(drill, image);
    return drill;
  }

  /** Stopped machines with the image's disks. */
  Site copyOf(SiteImage image, String mark) {
    sim.mark(mark);
    Site copy = site.copy();
    image.fill(copy, copy.hosts);

    copies.add(copy);
    return copy;
  }

  static Site started(Site stopped) {
    stopped.hosts.forEach(Host::start);
    return stopped;
  }

  private static long closed(Site copy) {
    return copy.gateways.values().stream().filter(gateway -> gateway.closed().isPresent()).count();
  }

  /** Waits until the copy knows that it is not the live one, and checks that it takes no load. */
  void awaitTurnedAway(Site copy) {
    trial.expect(
        "a second copy to be told",
        () ->
            // Until it has replayed its log, it may show a wait that its original has ended.
            copy.gateways.values().stream().anyMatch(Gateway::active)
                && copy.gateways.values().stream()
                    .allMatch(gateway -> gateway.closed().orElse("").contains("copy of")));
    sim.check(storeALoad(copy).isEmpty(), "Two copies of %s take loads", site.name);
  }

  Optional<LoadReceipt> storeALoad(Site copy) {
    SimProcess process = sim.process(copy.clientName());
    var receipt =
        process.fork(
            "load",
            () -> {
              try (Load load = copy.client(process).delete("at a copy " + sim.nanos())) {
                load.add(
                    new Change(
                            "",
                            true,
                            List.of(
                                new Change.Row(
                                    RecordId.of("12345678"), new double[0], Batch.NO_TIME)))
                        .batch(trial.world.plan.schema(), 0, 1));
                return load.commit();
              }
            });
    trial.finish("a load at a copy", List.of(receipt));
    return receipt.isCompletedExceptionally() ? Optional.empty() : Optional.of(receipt.join());
  }

  /** Why this copy doesn't acknowledge a load that it has stored, or the empty string. */
  String confirm(Site copy, LoadReceipt stored, boolean beforeJoining) {
    SimProcess process = sim.process(copy.clientName());
    var answer =
        process.fork(
            "confirm",
            () -> {
              try {
                copy.confirmer(process, beforeJoining)
                    .confirm(stored.getKey(), stored.getPosition());
                return "";
              } catch (Unavailable e) {
                return e.getMessage();
              }
            });
    trial.finish("a confirmation", List.of(answer));
    return answer.join();
  }

  /** After a storm. A bank that has left is told only that. */
  void checkAndStopCopies() {
    for (Site copy : copies) {
      if (trial.analyst.membership.isMember(site)) {
        awaitTurnedAway(copy);
      }
      trial.expect("the old machines to start", () -> !copy.gateways.isEmpty());
      copy.hosts.forEach(Host::kill);
    }
    copies.clear();
  }
}
