package aloof.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import aloof.model.Schema;
import aloof.server.local.Launcher;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.testing.Aloof;
import aloof.testing.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
  @TempDir Path temp;

  private CompletableFuture<Result> shell(String script) {
    ProcessBuilder command = new ProcessBuilder("bash", "-ec", script).directory(temp.toFile());
    command.environment().put("SOURCES", Path.of("").toAbsolutePath().toString());
    command.environment().put("BUILD", Launcher.home().toString());
    return Aloof.start(command);
  }

  @Test
  void runsQuietlyThroughALinkAndPastAnOldJavaHome() throws IOException {
    Path old = Files.createDirectories(temp.resolve("old jdk/bin"));
    Files.createSymbolicLink(old.resolve("java"), Path.of("/bin/false"));
    Files.writeString(old.resolveSibling("release"), "JAVA_VERSION=\"17.0.15\"\n");
    Path bin = Path.of(System.getProperty("java.home"), "bin");
    Result result =
        shell(
                "ln -s \"$BUILD/aloof\" link; JAVA_HOME=\"$PWD/old jdk\" PATH='%s':$PATH bash link -V"
                    .formatted(bin))
            .join()
            .ok();
    assertTrue(result.out().matches("aloof \\d.*, wire version \\d+\n"), result.out());
    assertEquals("", result.err());
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx256m", "-Xmx100m", "-XX:+UseSerialGC", "-XX:+UseG1GC"})
  void everyKindOfCommandStartsUnderTheUsersHeapAndCollector(String flag) {
    shell(
            "for c in ingest node generate status; do ALOOF_JAVA_OPTS=%s bash \"$BUILD/aloof\" $c -h; done"
                .formatted(flag))
        .join()
        .ok();
  }

  /** A temporary folder may be mounted noexec, and Java's own TLS takes four times the CPU. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theLibraryForTlsRunsFromTheInstallation() {
    LocalCluster.create(
        temp, ConsortiumPlan.local(Schema.numbered(1, false), 1, 1, OptionalLong.empty(), false));
    String script =
        "ALOOF_JAVA_OPTS=-Xlog:library bash \"$BUILD/aloof\" doctor config/coordinator-1.conf";
    String said = shell(script).join().out();
    assertTrue(said.matches("(?s).*Loaded library [^\n]*/lib/native/[^\n]*tcnative.*"), said);
  }

  /** The JVM silently ignores a compiler flag for a class that has been renamed. */
  @Test
  void theClassesAndPackagesThatCompilerFlagsNameExist() {
    String script =
        """
        mkdir -p jdk/bin
        echo 'JAVA_VERSION="25"' > jdk/release
        ln -s /bin/echo jdk/bin/java
        JAVA_HOME=$PWD/jdk bash "$BUILD/aloof" node
        """;
    List<String> named =
        Pattern.compile(",(aloof[\\w.]+?)(\\.\\*)?::")
            .matcher(shell(script).join().ok().out())
            .results()
            .map(name -> name.group(1).replace('.', '/') + (name.group(2) == null ? ".java" : ""))
            .toList();
    assertTrue(named.contains("aloof/kernel"), named::toString);
    named.forEach(name -> assertTrue(Files.exists(Path.of("src/main/java", name)), name));
  }

  @Test
  void argumentsFileNamesAndOutputAreUtf8WithoutALocale() {
    String script =
        """
        u=$'\\xc3\\xbc'
        echo "schl${u}ssel,geb${u}hr" > Z${u}rich.csv
        echo 1,2 >> Z${u}rich.csv
        LC_ALL=C bash "$BUILD/aloof" schema Z${u}rich.csv --id-column schl${u}ssel
        """;
    assertTrue(shell(script).join().ok().out().contains("gebühr"));
  }

  @Test
  @Tag("long")
  void aCopyBuildsOnceAndItsArchiveRunsTheDemoAlone() throws IOException {
    shell("mkdir 'a copy'; cp -R \"$SOURCES\"/{aloof,pom.xml,.mvn,src,docs,deploy,python,*.md} a*")
        .join()
        .ok();
    List<Result> racers =
        List.of(shell("'a copy/aloof' -V"), shell("'a copy/aloof' --version")).stream()
            .map(racer -> racer.join().ok())
            .toList();
    assertEquals(1, racers.stream().filter(racer -> racer.err().contains("Building")).count());

    Result demo =
        shell(
                """
                tar -xzf "$('a copy/aloof' release)"
                rm -r 'a copy'
                mkdir scratch
                ALOOF_JAVA_OPTS=-Djava.io.tmpdir=$PWD/scratch aloof-*/aloof demo
                """)
            .join()
            .ok();
    assertTrue(
        demo.out().matches("(?s).*full: .*is committed.*yesterday: .*amount .*is committed.*"),
        demo.out());
    // Three lists of ten lines, and eight that compare them.
    assertTrue(demo.out().lines().count() <= 3 * 10 + 8, demo.out());
    assertTrue(demo.out().lines().allMatch(line -> line.length() <= 80), demo.out());
    assertTrue(demo.out().contains("bytes crossed between sites"), demo.out());
    try (var left = Files.newDirectoryStream(temp.resolve("scratch"), "aloof-demo-*")) {
      left.forEach(dir -> fail("The demo left " + dir));
    }
    assertTrue(
        ProcessHandle.allProcesses()
            .noneMatch(p -> p.info().commandLine().orElse("").contains(temp + "/scratch")));
  }

  @Test
  void aCommandWhoseOutputCannotBeWrittenFails() {
    String said = shell("bash \"$BUILD/aloof\" --version > /dev/full").join().exits(1).err();
    assertTrue(said.contains("The output is cut short"), said);
  }

  @Test
  void anArgumentIsReadWholeBesideAMissingLocaleOrRefused() {
    String script =
        """
        unset LC_ALL LC_CTYPE
        LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 bash "$BUILD/aloof" schema g$'%s'ltig.csv
        """;
    assertTrue(shell(script.formatted("\\xc3\\xbc")).join().exits(2).err().contains("gültig"));
    assertTrue(shell(script.formatted("\\xfc")).join().exits(2).err().contains("LC_ALL"));
  }
}
