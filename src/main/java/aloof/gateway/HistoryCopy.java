package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.proto.CopiedHistory;
import aloof.proto.HistoryPage;
import aloof.raft.StateMachine;
import aloof.task.Signal;
import com.google.protobuf.ByteString;

/** A bank's copy of the ledger's history, kept in the bank's own log. */
final class HistoryCopy implements StateMachine {
  private final History history = new History();
  private final Signal changed;

  HistoryCopy(Signal changed) {
    this.changed = changed;
  }

  History history() {
    return history;
  }

  static ByteString command(HistoryPage page) {
    return CopiedHistory.newBuilder().setFormat(Stored.FORMAT).setPage(page).build().toByteString();
  }

  private static HistoryPage page(ByteString bytes) {
    CopiedHistory copied = Stored.parse(CopiedHistory.parser(), bytes);
    Stored.checkFormat(copied.getFormat());
    if (!copied.hasPage()) {
      throw StateMachine.unknownCommand();
    }
    return copied.getPage();
  }

  @Override
  public String name() {
    return "history";
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    HistoryPage page = page(command);
    if (history.ledgerId() != 0 && history.ledgerId() != page.getLedgerId()) {
      throw new Refusal("This bank holds the history of another ledger.");
    }
    history.merge(page);
    changed.fire();
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return command(history.page(0, Long.MAX_VALUE));
  }

  @Override
  public void restore(ByteString saved) {
    history.replace(page(saved));
    changed.fire();
  }
}
