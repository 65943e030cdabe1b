package aloof.cli.store;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.IdOption;
import aloof.cli.common.Text;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.Question;
import aloof.proto.SearchOrder;
import aloof.server.setup.ClusterFolder;
import aloof.web.review.Searches;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Following a record up in its own bank. A gateway searches, so that the access log has it. */
final class SearchCommands {
  private SearchCommands() {}

  abstract static class Searching implements Runnable {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "Your bank.")
    String bank = "";

    @Option(names = "--json", description = "Print the answer as JSON.")
    boolean json;

    abstract SearchOrder order();

    abstract void print(JsonNode answer);

    @Override
    public void run() {
      SearchOrder order = order();
      try (ClusterFolder folder = cluster.open()) {
        String answer =
            folder.askMembers(bank, folder.bank(bank), Searches.BY_KEY, order).getValue();
        if (json) {
          System.out.println(answer);
        } else {
          print(JsonMapper.shared().readTree(answer));
        }
      }
    }

    static void table(JsonNode rows, String column) {
      String line = "%20s  %-24s  %-8s  %s";
      System.out.println(Text.format(line, "id", column, "verdict", "attributes"));
      for (JsonNode row : rows) {
        String attributes =
            row.path("attributes")
                .propertyStream()
                .map(each -> each.getKey() + "=" + each.getValue().asString())
                .collect(Collectors.joining(" "));
        System.out.println(
            Text.printable(
                Text.format(
                    line,
                    row.path("id").asString(),
                    row.path(column).asString("-"),
                    row.at("/verdict/verdict").asString("-"),
                    attributes)));
      }
    }
  }

  @Command(
      name = "find",
      description = "Lists a bank's stored records with an attribute's value, newest first.")
  static final class Find extends Searching {
    @Option(
        names = "--where",
        required = true,
        paramLabel = "ATTRIBUTE=VALUE",
        description = "Such as merchant=4711.")
    String where = "";

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "Only event times at or after this.")
    @Nullable String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only event times before this.")
    @Nullable String until;

    @Option(names = "--limit", paramLabel = "N", description = "Up to 10,000. Default: 1000.")
    int limit = 1000;

    @Override
    SearchOrder order() {
      List<String> parts = Splitter.on('=').limit(2).splitToList(where);
      if (parts.size() < 2) {
        throw new Refusal("Give --where as ATTRIBUTE=VALUE, such as merchant=4711.");
      }
      var order = SearchOrder.newBuilder().setLimit(limit);
      order.getSharingBuilder().setAttribute(parts.getFirst()).addValues(parts.getLast());
      var times = TimeWindows.set(Question.newBuilder(), since, until);
      if (times.hasWindow()) {
        order.getSharingBuilder().setWindow(times.getWindow());
      }
      return order.build();
    }

    @Override
    void print(JsonNode answer) {
      table(answer.path("records"), "time");
      System.out.println(
          Text.format(
              "%,d of %,d records.", answer.path("records").size(), answer.path("total").asLong()));
    }
  }

  @Command(name = "neighbors", description = "Lists a record's nearest in its own bank.")
  static final class Neighbors extends Searching {
    @Mixin IdOption id = new IdOption();

    @Option(names = "--count", paramLabel = "N", description = "Up to 1,000. Default: 50.")
    int count = Limits.USUAL_NEIGHBORS;

    @Override
    SearchOrder order() {
      return SearchOrder.newBuilder().setId(id.text()).setLimit(count).build();
    }

    @Override
    void print(JsonNode answer) {
      table(answer.path("neighbors"), "distance");
    }
  }
}
