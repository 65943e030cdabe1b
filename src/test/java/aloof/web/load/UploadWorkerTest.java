package aloof.web.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.LoadOptions;
import aloof.ingest.Versioning;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Revocation;
import aloof.proto.TrustNote;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.Opened;
import aloof.rpc.Pem;
import aloof.rpc.Role;
import aloof.rpc.TlsEndpoint;
import aloof.rpc.Traffic;
import aloof.storage.catalog.BankCalls;
import aloof.testing.Eventually;
import aloof.web.http.WebConfig.Identity;
import aloof.web.load.UploadProcess.Job;
import aloof.web.load.UploadProcess.Options;
import aloof.web.load.UploadProcess.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadWorkerTest {
  private static final String ENOUGH = "The sound member has been asked often enough.";

  @TempDir Path dir;
  @RegisterExtension final Opened opened = new Opened();
  private final Authority authority = Authority.create("north");
  private final Credentials member = machine("member");

  private Credentials machine(String name) {
    return authority.credentials(new Caller(Role.GATEWAY, "north", name));
  }

  /** Starts a member that fails each query and command as given, and returns its address. */
  private String serve(String name, Supplier<RuntimeException> failure) {
    var endpoint =
        opened.keep(new TlsEndpoint(machine(name), CopyId.FIRST, "127.0.0.1", 0, new Traffic()));
    endpoint.serve(
        BankCalls.QUERY,
        (_, _) -> {
          throw failure.get();
        });
    endpoint.serve(
        BankCalls.COMMAND,
        (_, _) -> {
          throw failure.get();
        });
    endpoint.start();
    return "127.0.0.1:" + endpoint.port();
  }

  private Outcome upload(List<String> members, Map<String, String> routes) throws IOException {
    var identity =
        new Identity(
            Files.writeString(dir.resolve("own.crt"), Pem.of(member.own().chain())),
            Files.writeString(dir.resolve("own.key"), Pem.of(member.own().key())),
            Files.writeString(dir.resolve("all.pem"), Pem.of(member.trust().authorities())),
            CopyId.FIRST,
            routes);
    var read =
        new ReadOptions.Given(
            null, null, null, null, null, null, null, false, ReadOptions.DEFAULT.declared());
    var options =
        new Options(
            "key",
            "",
            "",
            false,
            false,
            false,
            LoadOptions.Accepted.NOTHING,
            read,
            Versioning.NONE);
    return new UploadWorker(dir.resolve("worker"), member, Duration.ZERO)
        .run(
            Files.writeString(dir.resolve("file"), "id,f0\n1,1\n"),
            new Job(identity, members, options, null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadCallsNoMachineThatIsRevokedBeforeItOrMeanwhile(boolean before) throws IOException {
    var all = Revocation.newBuilder().setName("stolen").setStartingBefore(Long.MAX_VALUE);
    var notes = List.of(authority.sign(TrustNote.newBuilder().addRevoked(all).build()));
    var leaks = new AtomicInteger();
    var sinceLeak = new AtomicInteger();
    String stolen =
        serve(
            "stolen",
            () -> {
              member.learn(notes);
              sinceLeak.set(0);
              return leaks.incrementAndGet() < 20
                  ? new Unavailable("Busy.")
                  : new Refusal("Leaks.");
            });
    String sound =
        serve(
            "sound",
            () -> sinceLeak.incrementAndGet() < 5 ? new Unavailable("Busy.") : new Refusal(ENOUGH));
    if (before) {
      member.learn(notes);
    }
    assertEquals(ENOUGH, upload(List.of(stolen, sound), Map.of()).error());
    assertEquals(before, leaks.get() == 0);
  }

  @Test
  void anUploadTakesTheMembersRoutes() throws IOException {
    String direct = serve("direct", () -> new Refusal("Direct."));
    String relay = serve("relay", () -> new Refusal("Relayed."));
    assertEquals("Relayed.", upload(List.of(direct), Map.of(direct, relay)).error());
  }

  @Test
  void anIdleWorkerEndsAndTheNextUploadStartsAnother() throws IOException {
    var worker = new UploadWorker(dir.resolve("worker"), member, Duration.ofMillis(100));
    Path missing = dir.resolve("missing.pem");
    var options = new Options("key", "", "", false, false, false, null, null, Versioning.NONE);
    var job =
        new Job(new Identity(missing, missing, missing, null, Map.of()), List.of(), options, null);
    for (int upload = 0; upload < 2; upload++) {
      Outcome outcome = worker.run(Files.createFile(dir.resolve("file")), job);
      assertTrue(outcome.error().contains("missing.pem"), outcome.error());
      assertFalse(outcome.spent());
      assertFalse(outcome.refused(), "The gateway is at fault, and another may serve the upload.");
      Eventually.holds("the worker has ended", () -> workersIn(dir).isEmpty());
    }
  }

  static List<ProcessHandle> workersIn(Path folder) {
    return ProcessHandle.allProcesses()
        .filter(each -> each.info().commandLine().orElse("").contains("tmpdir=" + folder))
        .toList();
  }
}
