package aloof.cli.run;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.Members;
import aloof.ledger.RunJson;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.ConsortiumOverview;
import aloof.proto.TakeOver;
import aloof.rpc.Authority;
import aloof.rpc.CopyId;
import aloof.rpc.Pem;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The consortium's members: who they are, and what happens after one has lost data. */
public final class MemberCommands {
  private MemberCommands() {}

  @Command(name = "banks", description = "Lists the member banks, admits one or removes one.")
  static final class Banks extends OperatorCommand {
    public record Member(String bank, boolean linked, @Nullable String behind) {}

    @Option(
        names = "--add",
        paramLabel = "CERTIFICATE",
        description = "Admits the bank whose authority this is. All later snapshots wait for it.")
    @Nullable Path add;

    @Option(
        names = "--replace",
        description = "With --add: trust it in place of a member's authority.")
    boolean replace;

    @Option(
        names = "--remove",
        paramLabel = "NAME",
        description =
            "Ends the bank's membership, and it releases its snapshots. If it is only down, use aloof run --without.")
    @Nullable String remove;

    @Option(
        names = "--take-over",
        paramLabel = "NAME",
        description =
            "Makes the copy of the bank that waits the live one, and shuts out the one before for good.")
    @Nullable String takeOver;

    @Option(
        names = "--copy",
        paramLabel = "ID",
        description = "With --take-over: the copy that is meant, as its aloof copy prints it.")
    @Nullable String copy;

    @Option(
        names = "--give-up",
        paramLabel = "POSITION",
        description =
            "With --take-over: go ahead though the copy lacks acknowledged loads up to this position. The bank is then behind.")
    long giveUp;

    @Option(names = "--json", description = "Print the members as JSON.")
    boolean json;

    @Override
    void check() {
      if (Stream.of(add, remove, takeOver).filter(Objects::nonNull).count() > 1
          || (replace && add == null)) {
        throw new Refusal(
            "Give only one of --add, --remove and --take-over. --replace goes with --add.");
      }
      if (takeOver == null && (copy != null || giveUp != 0)) {
        throw new Refusal("--copy and --give-up go with --take-over.");
      }
    }

    @Override
    int call(ConsortiumClient client) {
      ConsortiumOverview overview;
      if (add != null) {
        overview = client.change(admission(add, replace));
      } else if (remove != null) {
        overview = client.change(ChangeSettings.newBuilder().setRemove(remove).build());
      } else if (takeOver != null) {
        var word = TakeOver.newBuilder().setBank(takeOver).setGiveUp(giveUp);
        if (copy != null) {
          word.setCopy(CopyId.parse(copy).value());
        }
        overview = client.takeOver(word.build());
      } else {
        overview = client.overview();
      }
      List<Member> members =
          overview.getBanksList().stream()
              .map(
                  bank ->
                      new Member(
                          bank,
                          !overview.getUnreachableList().contains(bank),
                          overview.getStatus().getBehindMap().get(bank)))
              .toList();
      if (json) {
        System.out.println(RunJson.text(Map.of("banks", members)));
        return 0;
      }
      for (Member member : members) {
        String state =
            member.behind() != null
                ? "BEHIND  " + member.behind()
                : member.linked() ? "linked" : "AWAY";
        System.out.printf("%-12s  %s%n", member.bank(), state);
      }
      return 0;
    }
  }

  /** The change that admits the bank whose authority's certificates the file holds. */
  public static ChangeSettings admission(Path file, boolean replace) {
    List<X509Certificate> certificates = Pem.readCertificates(file);
    List<String> banks = certificates.stream().map(Authority::bankOf).distinct().toList();
    if (banks.size() > 1
        || banks.contains("")
        || certificates.stream().anyMatch(each -> each.getBasicConstraints() < 0)) {
      throw new Refusal(
          file
              + " is not one bank's authority. Give the file that aloof setup authority --bank printed.");
    }
    return ChangeSettings.newBuilder()
        .setAdmit(
            AdmitBank.newBuilder()
                .setName(banks.getFirst())
                .setAuthority(Pem.of(certificates))
                .setReplace(replace))
        .build();
  }

  @Command(
      name = "accept-loss",
      description = "Lets runs go on with a bank that has lost acknowledged data.")
  static final class AcceptLoss extends OperatorCommand {
    @Option(names = "--bank", required = true, paramLabel = "NAME", description = "The bank.")
    String bank = "";

    @Override
    int call(ConsortiumClient client) {
      ConsortiumOverview before = client.overview();
      boolean behind = before.getStatus().containsBehind(bank);
      if (!behind && before.getUnreachableList().contains(bank)) {
        throw new Unavailable(
            bank + " has no link, so what it has lost is not known. Start it, then repeat this.");
      }
      client.change(ChangeSettings.newBuilder().setAcceptLoss(bank).build(), before);
      System.out.println(
          behind
              ? "Accepted: %s Runs go on with the data that it has now."
                  .formatted(Members.loss(before.getStatus().getBehindOrThrow(bank)))
              : bank
                  + " has all the data that it has reported. Runs go on with it, even if that is none.");
      return 0;
    }
  }
}
