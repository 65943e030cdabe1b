package aloof.server.process;

import aloof.model.Unavailable;
import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.storage.catalog.BankCalls;
import java.util.Set;

/**
 * Has the keys of a bank's machines and of its own folder wait while a node may lack a revocation,
 * as {@link aloof.gateway.TokenGate} does with tokens and given-out keys.
 */
public record KeyGate(TrustKeeper trust) {
  /**
   * With Raft's calls, the server's and pings, these let a bank start, link and say how it is. None
   * of them reads or changes a record.
   */
  private static final Set<String> FOR_STARTING =
      Set.of(
          "aloof.Bank/Heartbeat",
          "aloof.Bank/Query",
          "aloof.Bank/Health",
          "gateway.Coordinators",
          "gateway.CoordinatorsReached",
          "gateway.HonorsTokens",
          "gateway.Linked",
          "gateway.Refusal");

  public void admit(Caller caller, Method<?, ?> method) {
    String name = method.name();
    boolean forStarting =
        name.startsWith("raft.")
            || name.startsWith("server.")
            || method.equals(BankCalls.PING)
            || (caller.role().serves() && FOR_STARTING.contains(name));
    if (!forStarting && !trust.awaitComplete()) {
      throw new Unavailable(
          ("%s has restarted, and can't yet tell whether the key of %s was revoked. That takes the"
                  + " coordinators, or a command from the folder with the bank's authority, such as"
                  + " aloof token resume.")
              .formatted(caller.bank(), caller.name()));
    }
  }
}
