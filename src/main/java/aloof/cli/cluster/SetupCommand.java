package aloof.cli.cluster;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.ProcessEntry;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.rpc.Subject;
import aloof.server.process.Configs;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.HostsFile;
import aloof.server.setup.KeyIssuer;
import aloof.server.setup.Setup;
import com.google.common.net.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "setup", description = "Writes the keys and configs of a cluster of real machines.")
final class SetupCommand {
  private static final String HOSTS =
      "A line for each machine: HOST[:PORT], then its bank's name or 'coordinator'.";

  @Command(
      name = "authority",
      description = {
        "Makes a site's certificate authority and prints the path of its public certificate,",
        "which is the only file that other sites get."
      })
  void authority(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(
              names = "--bank",
              paramLabel = "NAME",
              description = "The bank. Without one, the authority is the consortium's.")
          @Nullable String bank) {
    String site = bank == null ? "" : HostsFile.bankName(bank);
    System.out.println(new KeyIssuer(new FolderPaths(dir)).createAuthority(site));
  }

  @Command(
      name = "site",
      description = {
        "Writes the keys and configs of the site whose authority is in DIR.",
        "Repeated, it keeps the keys and takes up further machines, options and authorities."
      })
  void site(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(names = "--hosts", required = true, paramLabel = "FILE", description = HOSTS)
          Path hosts,
      @Option(
              names = "--trust",
              arity = "1..*",
              paramLabel = "CERTIFICATE",
              description = "At a bank, the consortium's authority. At the consortium, all banks'.")
          @Nullable List<Path> trusted,
      @Option(
              names = "--proxy",
              paramLabel = "HOST:PORT",
              description = "An HTTP CONNECT proxy for a bank's link to the coordinators.")
          @Nullable String proxy,
      @Option(
              names = "--refound",
              description = "Replace the founding schema of a site that has never been started.")
          boolean refound,
      @Mixin PlanOptions options) {
    Optional<HostAndPort> through = Optional.ofNullable(proxy).map(Configs::address);
    Schema schema = options.schema();
    if (!(refound && options.namesSchema()) && Files.exists(new FolderPaths(dir).cluster())) {
      try (ClusterFolder folder = ClusterFolder.open(dir)) {
        if (options.namesSchema() && !schema.toMessage().equals(folder.schema().toMessage())) {
          throw new Refusal(
              "%s was founded with another schema, which its configs must keep, also after aloof schema --set. Repeat the command without a schema. Only if none of its machines has ever been started, give --refound."
                  .formatted(dir));
        }
        schema = folder.schema();
      }
    }
    Setup setup = new Setup(dir);
    ConsortiumPlan plan = plan(schema, hosts, options);
    print(setup.write(plan, trusted == null ? List.of() : trusted));
    through.ifPresent(setup::useProxy);
  }

  @Command(
      name = "trial",
      description = "Writes the keys and configs of all sites into one folder. For trials only.")
  void trial(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(names = "--hosts", required = true, paramLabel = "FILE", description = HOSTS)
          Path hosts,
      @Mixin PlanOptions options) {
    print(new Setup(dir).writeAllSites(plan(options.schema(), hosts, options)));
  }

  @Command(name = "add", description = "Writes the key and config of one more node of a bank.")
  void add(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(names = "--bank", required = true, paramLabel = "NAME") String bank,
      @Option(names = "--host", required = true, paramLabel = "HOST[:PORT]") String host,
      @Option(names = "--rack", paramLabel = "RACK") Optional<String> rack) {
    var machine = HostsFile.machine(host, bank).inRack(rack.map(HostsFile::rackName).orElse(""));
    print(List.of(new Setup(dir).add(machine)));
  }

  @Command(
      name = "key",
      description = "Writes a --cluster folder with one person's or program's key, in one role.")
  void key(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "loader|auditor|operator|backup",
              description =
                  "A loader changes a bank's records and an auditor its policy. An operator acts for the consortium. A backup key saves and restores a bank or, without --bank, the ledger.")
          String role,
      @Option(names = "--bank", paramLabel = "NAME", description = "The bank whose key it is.")
          @Nullable String bank,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "Whose key it is, as logs will say.")
          String name,
      @Option(names = "--out", required = true, paramLabel = "FOLDER") Path out,
      @Mixin Life life) {
    Role granted =
        switch (role) {
          case "loader" -> Role.CLIENT;
          case "auditor" -> Role.AUDITOR;
          case "operator" -> Role.OPERATOR;
          case "backup" -> Role.BACKUP;
          default -> throw new Refusal("A key's role is loader, auditor, operator or backup.");
        };
    if (granted != Role.BACKUP && (granted == Role.OPERATOR) != (bank == null)) {
      throw new Refusal("A loader or an auditor needs --bank, and an operator has none.");
    }
    life.issuer(dir)
        .writeKeyFolder(
            new Caller(
                granted, bank == null ? "" : HostsFile.bankName(bank), Subject.checkName(name)),
            out);
    System.out.println(out.toAbsolutePath().normalize());
  }

  @Command(
      name = "renew",
      description = {
        "Replaces the site's keys and certificates. Running processes take up the new files.",
        "The old ones count until 'aloof revoke --superseded'.",
        "A revoked key is replaced only with --name."
      })
  void renew(
      @Parameters(paramLabel = "DIR") Path dir,
      @Option(names = "--name", paramLabel = "NAME", description = "Only this machine's or key's.")
          @Nullable String name,
      @Option(names = "--authority", description = "Replace the site's authority too.")
          boolean authority,
      @Mixin Life life) {
    if (authority && name != null) {
      throw new Refusal("A new authority renews every key, so it takes no --name.");
    }
    KeyIssuer issuer = life.issuer(dir);
    if (authority) {
      issuer.rotateAuthorities();
    }
    print(name == null ? issuer.renew() : issuer.renew(name));
    List<String> skipped = name == null ? issuer.revoked() : List.of();
    if (!skipped.isEmpty()) {
      System.err.println(
          "Skipped as revoked: %s. To let one in again, renew it with --name."
              .formatted(String.join(", ", skipped)));
    }
    List<String> others = issuer.keysGivenOut();
    if (name == null && !others.isEmpty()) {
      System.err.println("Renew these with 'aloof setup key': " + String.join(", ", others) + ".");
    }
  }

  static final class Life {
    @Option(
        names = "--days",
        paramLabel = "N",
        description = "How long the certificates last: 1 to 823 days, by default the most.")
    @Nullable Integer days;

    KeyIssuer issuer(Path dir) {
      if (days == null) {
        return new KeyIssuer(new FolderPaths(dir));
      }
      if (days < 1 || days >= Authority.HOLDER_LIFE.toDays()) {
        throw new Refusal("A certificate lasts 1 to 823 days.");
      }
      return new KeyIssuer(new FolderPaths(dir), Duration.ofDays(days + 1L));
    }
  }

  private static ConsortiumPlan plan(Schema schema, Path hosts, PlanOptions options) {
    return new ConsortiumPlan(
        schema,
        HostsFile.read(hosts),
        options.gateways,
        false,
        options.disclosureCap(),
        options.recordTraffic);
  }

  static void print(List<ProcessEntry> processes) {
    for (ProcessEntry entry : processes) {
      String kind = entry.getBank().isEmpty() ? "coordinator" : "node";
      System.out.println(entry.getAddress() + " " + kind + " " + entry.getName());
    }
  }
}
