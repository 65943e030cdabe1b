package aloof.storage.catalog;

import aloof.proto.BankMachine;
import java.util.List;
import java.util.stream.IntStream;

/**
 * In a large bank the catalog's members hold no records. Their work for the others grows with the
 * bank, and with a share beside it they would be the machines that every load and run waits for.
 */
final class SparedMembers {
  /**
   * Heartbeats alone take a member a 600th of its core for each machine. From about here on that is
   * more than the 3 / (machines - 3) which sparing three members adds to the others' work.
   */
  static final int FROM_MACHINES = 48;

  /** So that a bank at the limit doesn't move its records to and fro. */
  private static final int UNTIL_MACHINES = 40;

  private SparedMembers() {}

  /**
   * The places of the machines that should be spared.
   *
   * @param spared those that are now
   * @param members their addresses
   */
  static List<Integer> wanted(
      List<BankMachine> machines, List<Integer> spared, List<String> members) {
    long size = machines.stream().filter(m -> m.getState() != BankMachine.State.RETIRED).count();
    if (size < (spared.isEmpty() ? FROM_MACHINES : UNTIL_MACHINES)) {
      return List.of();
    }
    List<Integer> seated =
        IntStream.range(0, machines.size())
            .filter(index -> members.contains(machines.get(index).getAddress()))
            .boxed()
            .toList();
    // A member that is moving has another address in the catalog than in its seat.
    return seated.size() == members.size() ? seated : spared;
  }
}
