package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.server.local.Launcher;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The pages' static checks. {@code npm run format} in src/test/page mends what it can. */
class PageSourceTest {
  private static void passes(String script) {
    Result result = NodeTools.npm("run", script);
    assertEquals(0, result.exit(), result.out() + result.err());
  }

  @Test
  void theSourceIsFormattedAndPassesTheLinter() throws IOException {
    assertFalse(
        Files.readString(NodeTools.folder().resolve("package-lock.json")).contains("\"resolved\""),
        "The lock file names a registry.");
    passes("lint");
  }

  @Test
  void theTypesAgreeWithWhatAGatewayDescribes(@TempDir Path folder) throws IOException {
    Path generated = Files.createDirectories(NodeTools.folder().resolve("generated"));
    try (TestCluster cluster = TestCluster.start(folder, 1, 1)) {
      Files.writeString(
          generated.resolve("openapi.json"),
          Http.admin(cluster, "bank-01").get("/openapi.json").is(200).text());
    }
    Files.deleteIfExists(generated.resolve("libraries"));
    Files.createSymbolicLink(
        generated.resolve("libraries"), Launcher.home().resolve("page/libraries"));
    passes("types");
    passes("typecheck");
  }
}
