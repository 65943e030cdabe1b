package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.proto.CopiedHistory;
import aloof.proto.HistoryIndex;
import aloof.proto.HistoryPage;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.task.Signal;
import com.google.protobuf.ByteString;

/** A bank's copy of the ledger's history, kept in the bank's own log. */
public final class HistoryCopy implements StateMachine {
  public static final String NAME = "history";

  private final History history;
  private final Signal changed;

  HistoryCopy(ReplicatedLog log, Signal changed) {
    history = new History(log.files(NAME));
    this.changed = changed;
  }

  History history() {
    return history;
  }

  static ByteString command(HistoryPage page) {
    return CopiedHistory.newBuilder().setFormat(Ledger.FORMAT).setPage(page).build().toByteString();
  }

  static ByteString forget(long ledgerId) {
    return CopiedHistory.newBuilder()
        .setFormat(Ledger.FORMAT)
        .setForget(ledgerId)
        .build()
        .toByteString();
  }

  private static CopiedHistory parse(ByteString bytes) {
    CopiedHistory copied = Stored.parse(CopiedHistory.parser(), bytes);
    Ledger.checkFormat(copied.getFormat());
    if (!copied.hasPage() && !copied.hasForget()) {
      throw StateMachine.unknownCommand();
    }
    return copied;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    CopiedHistory copied = parse(command);
    if (copied.hasPage()) {
      take(copied);
    } else if (copied.getForget() == history.ledgerId() && !history.hasUsedSnapshot()) {
      // That ledger found the bank whole, but knew nothing of its earlier loads.
      history.restore(
          HistoryPage.newBuilder().setBehind(true).build(), HistoryIndex.getDefaultInstance());
    }
    changed.fire();
    return ByteString.EMPTY;
  }

  private void take(CopiedHistory copied) {
    HistoryPage page = copied.getPage();
    if (history.ledgerId() != 0 && history.ledgerId() != page.getLedgerId()) {
      throw new Refusal("This bank holds the history of another ledger.");
    }
    if (copied.getFormat() > 3) {
      history.follow(page, copied.getFormat());
    } else {
      history.merge(page);
    }
  }

  @Override
  public ByteString save() {
    return CopiedHistory.newBuilder()
        .setFormat(Ledger.FORMAT)
        .setPage(history.saveRecent())
        .setIndex(history.saveIndex())
        .build()
        .toByteString();
  }

  @Override
  public void restore(ByteString saved) {
    CopiedHistory copied = parse(saved);
    history.restore(copied.getPage(), copied.getIndex());
    changed.fire();
  }
}
