package aloof.sim;

import aloof.sim.World.Site;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Everything that a bank's machines store, at one moment, and what its books then said. */
record SiteImage(Map<String, Host.Backup> disks, SimRaft.Image log, Books.Image books) {
  static final SiteImage EMPTY = new SiteImage(Map.of(), SimRaft.Image.EMPTY, Books.Image.EMPTY);

  static SiteImage of(Site site, Books books) {
    return new SiteImage(
        site.hosts.stream().collect(Collectors.toMap(host -> host.name, Host::backup)),
        site.group.image(),
        books.image());
  }

  /**
   * Stops these machines, all members among them, and gives each its disk of that time or an empty
   * one.
   */
  void putBack(Site site, List<Host> hosts, Books current) {
    for (Host host : hosts) {
      host.rollBack(disks.getOrDefault(host.name, Host.EMPTY));
    }
    site.group.restore(log);
    current.restore(books);
    // Only what tightens a policy comes back from the ledger.
    site.joinsAny = false;
  }
}
