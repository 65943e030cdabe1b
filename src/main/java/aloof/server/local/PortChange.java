package aloof.server.local;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.ProcessEntry;
import aloof.proto.TakeOver;
import aloof.server.process.Configs;
import aloof.server.process.DataFolder;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.FreePorts;
import aloof.server.setup.Relocation;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Relocates a stopped local cluster whose ports are taken, as those of a copied folder are by the
 * original. The file {@code BANK.relocated} stays until that bank's new copy is the live one.
 */
final class PortChange {
  /** A process that was killed a moment ago may still hold its ports. */
  private static final Duration DYING = Duration.ofSeconds(2);

  private final FolderPaths layout;

  PortChange(FolderPaths layout) {
    this.layout = layout;
  }

  void relocateIfTaken(List<ProcessEntry> processes) {
    if (!isDisplaced(processes)) {
      return;
    }
    Uninterruptibles.sleepUninterruptibly(DYING);
    if (!isDisplaced(processes)) {
      return;
    }
    List<String> sites = processes.stream().map(ProcessEntry::getBank).toList();
    List<Machine> hosts =
        Streams.zip(
                FreePorts.place(sites).stream(),
                processes.stream(),
                (free, entry) ->
                    new Machine(
                        free.bank(),
                        free.host(),
                        free.port(),
                        entry.getName(),
                        Relocation.rackOf(layout, entry.getName())))
            .toList();
    for (String site : sites.stream().distinct().toList()) {
      if (!site.isEmpty()) {
        Configs.writeText(mark(site), "");
      }
      new Relocation(layout.dir(), site).to(hosts);
    }
    System.err.println("The cluster's ports are taken, so it moves to free ones.");
  }

  private boolean isDisplaced(List<ProcessEntry> processes) {
    return processes.stream().noneMatch(entry -> DataFolder.isClaimed(layout.data(entry.getName())))
        && !processes.stream().allMatch(entry -> FreePorts.areFreeAt(entry.getAddress()));
  }

  /** Gives the operator's word for the banks that wait for it, once the coordinators are ready. */
  void takeOver(ClusterFolder folder, List<ProcessEntry> unready) {
    if (unready.stream().anyMatch(entry -> entry.getBank().isEmpty())) {
      return;
    }
    for (String bank : folder.banks()) {
      if (Files.exists(mark(bank))) {
        try {
          var word = TakeOver.newBuilder().setBank(bank).setCopy(folder.copy(bank).value());
          var _ = folder.consortium().takeOver(word.build());
          unmark(bank);
        } catch (Refusal | Unavailable _) {
          // It has yet to dial. If the cause lasts, its gateways say that they are not ready.
        }
      }
    }
  }

  void unmark(String bank) {
    try {
      Files.deleteIfExists(mark(bank));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path mark(String bank) {
    return layout.dir().resolve(bank + ".relocated");
  }
}
