package aloof.storage.load;

import java.util.List;
import java.util.OptionalLong;

/**
 * The sizes of the stored values, taken while a loader waits for its files. A load that begins with
 * the same records need not wait for a thousand reads of a disk.
 *
 * @param etag of the records just before
 */
public record EarlySample(String etag, ValueSizes sizes) {
  public static EarlySample of(BankClient bank) {
    return new EarlySample(bank.etag(), bank.records(OptionalLong.empty()).sizes(List.of()));
  }

  public boolean serves(Load load) {
    return etag.equals(load.etagAtStart());
  }
}
