package aloof.gateway;

import aloof.proto.BankFault;
import aloof.proto.BankReply;
import aloof.proto.BankReport;
import aloof.proto.BankSpending;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.proto.HistoryPage;
import aloof.proto.Invariant;
import aloof.proto.LeaderRequest;
import aloof.proto.LinkHello;
import aloof.proto.Points;
import aloof.proto.PositionMarks;
import aloof.proto.RunAccount;
import aloof.proto.SignedNotes;
import aloof.proto.SyncReply;
import aloof.proto.Times;
import aloof.rpc.Link;
import aloof.solve.protocol.BrokenInvariant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The only code that writes to another site. Each method below sends one kind of message, and none
 * takes free text or an exception, so no error can carry a value out. docs/privacy.md describes the
 * messages.
 */
final class Egress {
  private final Link<FromBank> link;
  private final Supplier<List<RunAccount>> accounts;
  private final Consumer<Crossing.Builder> record;

  Egress(
      Link<FromBank> link, Supplier<List<RunAccount>> accounts, Consumer<Crossing.Builder> record) {
    this.link = link;
    this.accounts = accounts;
    this.record = record;
  }

  /** The schema that all banks share, which copy of the bank this is, and how far it has got. */
  void hello(LinkHello hello) {
    send(FromBank.newBuilder().setHello(hello).addAllAccounts(accounts.get()));
  }

  /**
   * The bank's last position, those that it has lost, its policy, the ids of revoked tokens, and
   * its word on an announced schema.
   */
  void report(BankReport report) {
    send(FromBank.newBuilder().setReport(report));
  }

  /** The catalog positions that were pinned for new snapshots, and which old ones it keeps. */
  void synced(long call, SyncReply reply) {
    send(FromBank.newBuilder().setCall(call).setSynced(reply).addAllAccounts(accounts.get()));
  }

  /**
   * Sealed candidates, which are already in the disclosure log, and distances, bounds, counts and
   * certificates. Only for a run that the ledger has registered and that has not ended.
   *
   * @param sealed the candidates' values, which go only into the bank's own record
   */
  void solved(long call, BankReply reply, Points sealed) {
    Crossing.Builder crossing = Crossing.newBuilder();
    send(
        FromBank.newBuilder().setCall(call).setSolved(reply).addAllAccounts(accounts.get()),
        sealed.getSerializedSize() == 0 ? crossing : crossing.setSealedValues(sealed));
  }

  /** How much a run is about to have used of the bank's limits. Counts only. */
  void spent(long call, BankSpending spent) {
    send(FromBank.newBuilder().setCall(call).setSpent(spent).addAllAccounts(accounts.get()));
  }

  /** Whether this gateway still leads its bank. */
  void confirmed(long call, boolean leads) {
    send(FromBank.newBuilder().setCall(call).setConfirmed(leads));
  }

  /** Those of the ledger's marks that this copy has. */
  void held(long call, PositionMarks held) {
    send(FromBank.newBuilder().setCall(call).setHeld(held));
  }

  /** What coordinators have sent this bank, for those that have lost it. */
  void copy(long call, HistoryPage page) {
    send(FromBank.newBuilder().setCall(call).setCopy(page));
  }

  /** When the bank finished each phase of a run, and the mean of what its machines did. */
  void times(long call, Times times) {
    send(FromBank.newBuilder().setCall(call).setTimes(times));
  }

  /** One of a few fixed codes. */
  void fault(long call, BankFault fault) {
    send(FromBank.newBuilder().setCall(call).setFault(fault).addAllAccounts(accounts.get()));
  }

  /** The code of the check that has found a bug. */
  void broken(long call, Invariant invariant) {
    send(FromBank.newBuilder().setCall(call).setBroken(invariant));
  }

  /** The wish of the bank's own staff to cut a snapshot, or to start, watch or cancel a run. */
  void request(long call, LeaderRequest request) {
    send(FromBank.newBuilder().setCall(call).setRequest(request));
  }

  /** The bank's authority's revocations, which name no person. */
  void trust(SignedNotes notes) {
    send(FromBank.newBuilder().setTrust(notes));
  }

  /** The same, to be answered once the coordinators hold them. */
  void trust(long call, SignedNotes notes) {
    send(FromBank.newBuilder().setCall(call).setTrust(notes));
  }

  private void send(FromBank.Builder builder) {
    send(builder, Crossing.newBuilder());
  }

  private void send(FromBank.Builder builder, Crossing.Builder crossing) {
    if (link.closed().isDone()) {
      return;
    }
    FromBank message = BrokenInvariant.checkSize(builder.build());
    try {
      record.accept(crossing.setSent(message));
    } catch (RuntimeException e) {
      // What can't be recorded doesn't leave. Closing tells the coordinator not to wait for it.
      link.close();
      throw e;
    }
    link.send(message);
  }
}
