package aloof.cli.store;

import aloof.cli.common.ConfirmOption;
import aloof.cli.common.IfMatchOption;
import aloof.proto.LoadReceipt;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that changes a bank's records, and so needs the coordinators' confirmation. */
abstract class WriteCommand extends BankCommand {
  @Mixin ConfirmOption confirmation = new ConfirmOption();
  @Mixin IfMatchOption ifMatch = new IfMatchOption();
  private @Nullable ClusterFolder opened;

  @Override
  BankClient client(ClusterFolder folder) {
    opened = folder;
    confirmation.check(folder, bank);
    return ifMatch.applyTo(super.client(folder));
  }

  void confirm(LoadReceipt stored) {
    confirmation.confirm(Objects.requireNonNull(opened), bank, stored);
  }
}
