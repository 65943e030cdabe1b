package aloof.cli.load;

import aloof.cli.common.ClusterOption;
import aloof.gateway.Feed;
import aloof.ledger.RunJson;
import aloof.server.setup.ClusterFolder;
import com.google.protobuf.StringValue;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "feed", description = "Shows or says up to which day a bank's feed is complete.")
public final class FeedCommand implements Runnable {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--bank", required = true, paramLabel = "NAME", description = "The bank.")
  String bank = "";

  @Option(
      names = "--complete",
      paramLabel = "DAY",
      description = "All loads of this day, such as 2027-01-05, are acknowledged.")
  @Nullable String complete;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public void run() {
    String said = complete == null ? "" : Feed.check(complete, Instant.now());
    try (ClusterFolder folder = cluster.open()) {
      String day = tell(folder, bank, said);
      System.out.println(
          json
              ? RunJson.text(day.isEmpty() ? Map.of() : Map.of("complete", day))
              : sentence(bank, day));
    }
  }

  /** See {@link Feed#COMPLETE}. */
  static String tell(ClusterFolder folder, String bank, String day) {
    return folder
        .askMembers(bank, folder.bank(bank), Feed.COMPLETE, StringValue.of(day))
        .getValue();
  }

  static String sentence(String bank, String day) {
    return day.isEmpty()
        ? bank + " has never called a day's feed complete."
        : "The feed of " + bank + " is complete up to and with " + day + ".";
  }
}
