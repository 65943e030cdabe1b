package aloof.cli;

import com.google.common.collect.ImmutableListMultimap;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Help;

/** Lists the commands in the help by the job that they serve. */
final class CommandGroups implements CommandLine.IHelpSectionRenderer {
  static final String OTHERS = "Others";

  private static final ImmutableListMultimap<String, String> GROUPS =
      ImmutableListMultimap.<String, String>builder()
          .putAll("Trying it", "demo", "local", "generate", "bench")
          .putAll(
              "Loading data",
              "schema",
              "ingest",
              "delete",
              "expire",
              "undo",
              "feed",
              "loads",
              "counts",
              "record")
          .putAll(
              "Lists and scores",
              "run",
              "results",
              "runs",
              "timeline",
              "cancel",
              "schedule",
              "score",
              "scores",
              "find",
              "neighbors",
              "audit",
              "backtest")
          .putAll("Snapshots", "snapshot", "snapshots", "retention", "retire")
          .putAll(
              "Privacy and access",
              "policy",
              "cap",
              "disclosures",
              "pseudonyms",
              "traffic",
              "token",
              "revoke")
          .putAll("Setting up", "setup", "doctor", "node", "coordinator", "wait")
          .putAll("Operating", "status", "banks", "machines", "coordinators", "compact", "scrub")
          .putAll(
              "Backup and recovery",
              "backup",
              "restore",
              "drill",
              "relocate",
              "copy",
              "confirm",
              "accept-loss")
          .putAll("In a checkout", "test", "release")
          .build();

  @Override
  public String render(Help help) {
    Map<String, Help> rest = new LinkedHashMap<>(help.subcommands());
    var text = new StringBuilder();
    for (String title : GROUPS.keySet()) {
      Map<String, Help> group = new LinkedHashMap<>();
      GROUPS.get(title).stream()
          .filter(rest::containsKey)
          .forEach(name -> group.put(name, rest.remove(name)));
      text.append(section(help, title, group));
    }
    return text.append(section(help, OTHERS, rest)).toString();
  }

  private static String section(Help help, String title, Map<String, Help> commands) {
    return commands.isEmpty()
        ? ""
        : help.createHeading("%n%s:%n", title) + help.commandList(commands);
  }
}
