package aloof.cli.store;

import aloof.cli.common.Text;
import aloof.cli.common.VerbatimWord;
import aloof.model.Pseudonyms;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.load.BankClient;
import com.google.common.primitives.Booleans;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pseudonyms",
    description = "Turns on a bank's pseudonyms for its ids, or translates one.")
final class PseudonymsCommand extends BankCommand {
  @Option(names = "--on", description = "Turn them on for good. Only before the first load.")
  boolean on;

  @Option(
      names = "--of",
      parameterConsumer = VerbatimWord.class,
      paramLabel = "ID",
      description = "Print the id that other sites see.")
  @Nullable String own;

  @Option(
      names = "--reveal",
      parameterConsumer = VerbatimWord.class,
      paramLabel = "PSEUDONYM",
      description = "Print the bank's own id.")
  @Nullable String pseudonym;

  @Override
  void check() {
    if (Booleans.countTrue(on, own != null, pseudonym != null) > 1) {
      throw new Refusal("Give only one of --on, --of and --reveal.");
    }
  }

  @Override
  void call(BankClient client) {
    if (on) {
      byte[] key = new byte[Pseudonyms.KEY_BYTES];
      new SecureRandom().nextBytes(key);
      client.usePseudonyms(ByteString.copyFrom(key));
    }
    Schema home = client.schema();
    Schema abroad = home.with(Pseudonyms.NONE);
    if (own != null) {
      System.out.println(Text.printable(abroad.format(home.parseId(own))));
    } else if (pseudonym != null) {
      System.out.println(Text.printable(home.format(abroad.parseId(pseudonym))));
    } else {
      System.out.println("Pseudonyms are " + home.pseudonyms() + " in " + bank + ".");
    }
  }
}
