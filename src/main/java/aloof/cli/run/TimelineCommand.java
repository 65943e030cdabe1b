package aloof.cli.run;

import aloof.cli.common.ClusterOption;
import aloof.gateway.BankTimelines;
import aloof.ledger.RunJson;
import aloof.ledger.TimelineJson;
import aloof.proto.LeaderReply;
import aloof.server.setup.ClusterFolder;
import com.google.protobuf.Int64Value;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "timeline", description = "Shows where a run's time went, and who was last.")
final class TimelineCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--run", required = true, paramLabel = "ID", description = "The run's number.")
  long run;

  @Option(
      names = "--bank",
      paramLabel = "NAME",
      description = "By that bank's machines, and not by bank. Needs the bank's key, and no other.")
  @Nullable String bank;

  @Option(names = "--json", description = "Print the timeline as JSON.")
  boolean json;

  @Override
  public Integer call() {
    try (ClusterFolder folder = cluster.open()) {
      LeaderReply reply =
          bank == null
              ? folder.consortium().withNotices(System.err::println).timeline(run)
              : folder.askMembers(bank, folder.bank(bank), BankTimelines.READ, Int64Value.of(run));
      TimelineJson timeline = TimelineJson.of(reply, bank);
      System.out.print(json ? RunJson.text(timeline) + "\n" : TimelinePrinter.text(timeline));
    }
    return 0;
  }
}
