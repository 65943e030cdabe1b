package aloof;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import aloof.server.local.Launcher;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** Each package may use only those before it. */
  private static final List<String> ORDER =
      List.of(
          "proto",
          "model",
          "task",
          "chore",
          "kernel",
          "index.build",
          "index.search",
          "rpc",
          "raft",
          "raft.membership",
          "raft.bulk",
          "raft.ratis",
          "timeline",
          "storage.piece",
          "index.store",
          "solve.protocol",
          "solve.proof",
          "solve.shard",
          "solve.bank",
          "solve.consortium",
          "solve.local",
          "storage.catalog",
          "storage.load",
          "storage.replica",
          "node",
          "ledger",
          "link",
          "gateway.privacy",
          "gateway",
          "coordinator",
          "ingest.table",
          "ingest.csv",
          "ingest.parquet",
          "synthetic",
          "ingest.sql",
          "ingest",
          "web.state",
          "web.http",
          "web.signin",
          "web.audit",
          "web.load",
          "web.run",
          "web.review",
          "web",
          "server.process",
          "server.setup",
          "server.monitoring",
          "server.succession",
          "server.local",
          "server",
          "backup",
          "cli.common",
          "cli.load",
          "cli.store",
          "cli.privacy",
          "cli.run",
          "cli.cluster",
          "cli.bench",
          "cli");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter().importPath(Launcher.home().resolve("classes"));

  private static String[] packages(List<String> names) {
    return names.stream().map(name -> "aloof." + name).toArray(String[]::new);
  }

  @Test
  void packagesDependInOneDirection() {
    classes().should().resideInAnyPackage(packages(ORDER)).check(PRODUCT);
    for (int i = 1; i < ORDER.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(ORDER.subList(0, i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(ORDER.subList(i, i + 1)))
          .check(PRODUCT);
    }
  }

  @Test
  void onlyTheKernelUsesTheVectorApi() {
    onlyIn("kernel", "jdk.incubator.vector..");
  }

  @Test
  void onlyTheRpcPackageUsesNetty() {
    onlyIn("rpc", "io.netty..");
  }

  @Test
  void onlyTheAdapterUsesRatis() {
    onlyIn("raft.ratis", "org.apache.ratis..");
  }

  private static void onlyIn(String owner, String library) {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages(List.of(owner)))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(PRODUCT);
  }
}
