package aloof.cli.cluster;

import aloof.cli.common.ClusterOption;
import aloof.cli.common.Text;
import aloof.model.Refusal;
import aloof.proto.Revocation;
import aloof.proto.TrustNote;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.Revoker;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description =
        "Shuts out keys everywhere, for good. It needs the site's own folder, with its authority.")
final class RevokeCommand implements Runnable {
  static final class What {
    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "All keys so far of this machine, person or program.")
    @Nullable String name;

    @Option(names = "--certificate", paramLabel = "FILE", description = "This certificate alone.")
    @Nullable Path certificate;

    @Option(
        names = "--superseded",
        description = "All keys and authorities that newer ones have replaced.")
    boolean superseded;

    @Option(names = "--list", description = "Only list what is revoked.")
    boolean list;
  }

  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--bank",
      paramLabel = "NAME",
      description = "The bank. Without one, the site is the consortium.")
  @Nullable String bank;

  @ArgGroup(multiplicity = "1")
  What what = new What();

  @Override
  public void run() {
    try (ClusterFolder folder = cluster.open()) {
      if (bank == null && !folder.hasOperator()) {
        throw new Refusal("Name the bank with --bank.");
      }
      Revoker revoker = new Revoker(folder, bank == null ? "" : folder.known(bank));
      if (what.list) {
        List<TrustNote> notes = revoker.list();
        System.out.println(
            notes.isEmpty()
                ? "Nothing is revoked."
                : notes.stream().map(RevokeCommand::describe).collect(Collectors.joining("\n")));
        return;
      }
      List<String> away =
          what.name != null
              ? revoker.revoke(what.name)
              : what.certificate != null
                  ? revoker.revoke(what.certificate)
                  : revoker.revokeSuperseded();
      System.out.println(
          "Revoked."
              + (away.isEmpty()
                  ? ""
                  : " These didn't answer, and learn of it when they are back: "
                      + String.join(", ", away)
                      + "."));
    }
  }

  private static String describe(TrustNote note) {
    return Text.time(note.getAt())
        + "  "
        + note.getRevokedList().stream()
            .map(RevokeCommand::describe)
            .collect(Collectors.joining(", "))
        + (note.getSoleAuthority() ? ", earlier authorities" : "");
  }

  private static String describe(Revocation revoked) {
    return revoked.getName()
        + (revoked.getSerial().isEmpty()
            ? " (earlier keys)"
            : " (serial " + revoked.getSerial() + ")");
  }
}
