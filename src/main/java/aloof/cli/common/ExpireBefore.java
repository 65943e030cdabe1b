package aloof.cli.common;

import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.LoadReceipt;
import aloof.storage.load.BankClient;
import aloof.storage.load.ExpiryCount;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Consumer;

/** One expiry, as a command asks for it. */
public record ExpireBefore(Instant time) {
  private static final String UNDO = " For a day, aloof undo brings them back.";

  public static ExpireBefore parse(String text) {
    return parse(text, ZoneOffset.UTC);
  }

  /** A date begins in this zone, as those of a load's rows do. */
  public static ExpireBefore parse(String text, ZoneId zone) {
    Instant time = TimeWindows.parse(text, zone);
    if (time.isAfter(Instant.now())) {
      throw new Refusal("The time " + text + " is in the future.");
    }
    return new ExpireBefore(time);
  }

  /**
   * Says what it did. A repeat, as after "not confirmed", must give the key that brings the records
   * back.
   */
  public String run(BankClient client, Consumer<LoadReceipt> confirm) {
    Optional<LoadReceipt> same = client.repeatExpiry(time);
    LoadReceipt receipt = same.orElseGet(() -> client.expire(time));
    confirm.accept(receipt);
    return sentence(same.map(_ -> "the last change"), receipt) + UNDO;
  }

  /** The same as a part of a load, whose repeat must leave later corrections alone. */
  public String after(
      LoadReceipt load,
      Optional<ExpiryCount> ahead,
      BankClient client,
      Consumer<LoadReceipt> confirm) {
    Optional<LoadReceipt> first = client.expiryAfter(load, time);
    LoadReceipt receipt = first.orElseGet(() -> client.expireAfter(load, time, ahead));
    confirm.accept(receipt);
    return sentence(first.map(_ -> "an earlier try"), receipt)
        + (first.flatMap(client::standingUndo).isPresent() ? " That stays undone." : UNDO);
  }

  private static String sentence(Optional<String> earlier, LoadReceipt receipt) {
    return Text.format(
        "%s %,d records from %s at position %d, key %s.",
        earlier.map("Expired 0 records now, since %s expired"::formatted).orElse("Expired"),
        receipt.getRows(),
        receipt.getSource(),
        receipt.getPosition(),
        receipt.getKey());
  }
}
