package aloof.gateway;

import aloof.rpc.Dialer;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What the leading gateway has learned from its tries to link, put into words for the bank's staff.
 */
final class LinkTrouble {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");

  static final String NO_LEADER =
      "The coordinators that answer don't lead. Either their leader is out of reach, or they have none: most of them must be up and reach each other.";
  static final String LEFT = "It was removed from the consortium.";
  private static final String DISTRUSTED =
      "They don't trust its certificate. If it is not a member yet, the operator admits it with aloof banks --add.";

  private final String bank;

  /** Why each coordinator turned the bank away, the last time that a try there ended. */
  private final Map<String, String> refusals = new ConcurrentSkipListMap<>();

  /** How the last try that no coordinator refused has ended, in brackets. */
  private volatile String failure = "";

  LinkTrouble(String bank) {
    this.bank = bank;
  }

  /**
   * Notes how a try has ended.
   *
   * @param refusal what the coordinator said, or the empty string
   */
  void ended(String address, String refusal, String closeReason) {
    String why =
        refusal.isEmpty() && Dialer.DISTRUSTED.matcher(closeReason).find() ? DISTRUSTED : refusal;
    if (why.isEmpty()) {
      refusals.remove(address);
      failure = closeReason.isEmpty() ? "" : " (%s: %s)".formatted(address, closeReason);
    } else if (!why.equals(refusals.put(address, why))) {
      LOG.log(
          System.Logger.Level.ERROR,
          "The coordinator at " + address + " refused this bank: " + why);
    }
  }

  void clear() {
    refusals.clear();
    failure = "";
  }

  /** Distrust doesn't count, since it may be of this machine's certificate alone. */
  boolean isRefused() {
    return refusals.values().stream().anyMatch(why -> !why.equals(DISTRUSTED));
  }

  boolean hasLeft() {
    return refusals.containsValue(LEFT);
  }

  /**
   * Why the bank has no link.
   *
   * @param held whether a coordinator has the hello, and waits to be elected before it answers
   */
  String describe(boolean held) {
    return refusals.values().stream()
        .findFirst()
        .map(reason -> "The coordinators refuse " + bank + ": " + reason)
        .orElse(held ? NO_LEADER : bank + " can reach no coordinator" + failure + ".");
  }

  String noQuorum() {
    return "The gateways of %s have no quorum: most of them must be up and reach each other, and after a restart all of them."
        .formatted(bank);
  }
}
