package aloof.web.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.gateway.LoadConfirmer;
import aloof.ingest.InputFiles;
import aloof.ingest.LoadKeys;
import aloof.ingest.LoadOptions;
import aloof.ingest.Loader;
import aloof.ingest.Receipt;
import aloof.ingest.Versioning;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.ReadOptions;
import aloof.ledger.Stored;
import aloof.model.Conflict;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.SignedNote;
import aloof.proto.SignedNotes;
import aloof.rpc.Credentials;
import aloof.rpc.TlsNetwork;
import aloof.rpc.Traffic;
import aloof.storage.load.BankClient;
import aloof.task.ThreadScheduler;
import aloof.web.http.Json;
import aloof.web.http.WebConfig;
import com.google.common.base.CaseFormat;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Loads uploads as {@code aloof ingest} would, one at a time. It reads each job as a line of
 * standard input, finds the file in its working folder, and prints the outcome as a line.
 */
final class UploadProcess {
  /** Errors name the file by this. */
  static final String FILE = "upload";

  /** Begins an outcome's line, since the JVM and its agents print there too. */
  static final String OUTCOME = "aloof outcome: ";

  /** Begins a line with all the member's revocations, before each job and when they change. */
  static final String NOTES = "notes: ";

  private static final long MOST_KEPT_HEAP_BYTES = 192 << 20;

  private static final Pattern OPTION =
      Pattern.compile(
          "--((id|list|time|op|version)-column|version-scope|list-order|time-(format|zone)|decimal|encoding|verbatim-ids|strict"
              + "|multiline|quote|single-header|trailing-separator|id-pattern|expect-rows|accept-(drift|card-ids|stripping))");

  record Options(
      String key,
      String name,
      String by,
      boolean delete,
      boolean dryRun,
      boolean strict,
      LoadOptions.Accepted accepted,
      ReadOptions.Given read,
      Versioning versioning) {
    ReadOptions parse() {
      return delete ? read.parseForDeletion(versioning.versionColumn()) : read.parse();
    }
  }

  record Job(
      WebConfig.Identity identity, List<String> members, Options options, @Nullable String etag) {}

  /**
   * @param spent the process should end, to free its memory or what a failure has left under way
   */
  record Outcome(
      Receipt.@Nullable Json receipt,
      boolean refused,
      boolean conflict,
      String error,
      boolean spent) {}

  /** Connections, and the text of the certificates that they were made with. */
  private record Connected(TlsNetwork network, Credentials credentials, String certificates) {}

  // Guarded by this.
  private @Nullable Connected connected;
  private final Set<SignedNote> revocations = new LinkedHashSet<>();

  private UploadProcess() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    var process = new UploadProcess();
    var outcomes = new PrintStream(System.out, true, UTF_8);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      input.lines().forEach(line -> process.take(line, outcomes));
    } finally {
      // The member is gone, so nobody can hear an acknowledgement. The key resumes the load.
      Runtime.getRuntime().halt(1);
    }
  }

  private void take(String line, PrintStream outcomes) {
    if (line.startsWith(NOTES)) {
      byte[] notes = Base64.getDecoder().decode(line.substring(NOTES.length()));
      learn(Stored.parse(SignedNotes.parser(), ByteString.copyFrom(notes)).getNotesList());
    } else {
      Thread.ofPlatform().start(() -> answer(line, outcomes));
    }
  }

  private synchronized void learn(List<SignedNote> notes) {
    revocations.addAll(notes);
    if (connected != null) {
      connected.credentials().learn(notes);
    }
  }

  private void answer(String job, PrintStream outcomes) {
    try {
      outcomes.println(
          "\n"
              + OUTCOME
              + Json.MAPPER.writeValueAsString(attempt(Json.MAPPER.readValue(job, Job.class))));
    } catch (RuntimeException | Error e) {
      System.getLogger("aloof.web").log(System.Logger.Level.ERROR, "An upload failed.", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private Outcome attempt(Job job) {
    TlsNetwork network;
    try {
      network = network(job.identity());
    } catch (Refusal e) {
      // The request is sound, and another gateway may serve it.
      return new Outcome(
          null, false, false, "This gateway can't load now. " + e.getMessage(), false);
    }
    try {
      return new Outcome(load(job, network), false, false, "", hasGrown());
    } catch (Refusal | Unavailable e) {
      return new Outcome(
          null,
          e instanceof Refusal,
          e instanceof Conflict,
          inApiTerms(String.valueOf(e.getMessage())),
          e instanceof Unavailable || hasGrown());
    }
  }

  private static boolean hasGrown() {
    return Runtime.getRuntime().totalMemory() > MOST_KEPT_HEAP_BYTES;
  }

  /** The last job's, unless the member's certificate or its authorities have changed since. */
  private synchronized TlsNetwork network(WebConfig.Identity self) {
    String certificates = text(self.certificate()) + text(self.authorities());
    if (connected != null && !connected.certificates().equals(certificates)) {
      connected.network().close();
      connected = null;
    }
    if (connected == null) {
      var credentials =
          Credentials.load(
              self.certificate(), self.key(), self.authorities(), List.copyOf(revocations));
      var network =
          new TlsNetwork(credentials, self.copy(), null, self.routes(), null, new Traffic());
      connected = new Connected(network, credentials, certificates);
    }
    return connected.network();
  }

  private static String text(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** The readers' advice names the command's options, each of which is a parameter here. */
  private static String inApiTerms(String message) {
    return OPTION
        .matcher(message.replace("--quote none", "--quote=none").replace(" '.*'", "=.*"))
        .replaceAll(name -> CaseFormat.LOWER_HYPHEN.to(CaseFormat.LOWER_CAMEL, name.group(1)));
  }

  private static Receipt.Json load(Job job, TlsNetwork network) {
    Options options = job.options();
    List<String> notes = Collections.synchronizedList(new ArrayList<>());
    try (var scheduler = new ThreadScheduler()) {
      var bank = new BankClient(job.members(), network, scheduler);
      Receipt receipt =
          new Loader(
                  (job.etag() == null ? bank.onlyNew() : bank.ifMatch(job.etag()))
                      .from(options.name())
                      .by(options.by()),
                  LoadKeys.given(options.key()),
                  notes::add,
                  false,
                  new LoadConfirmer(network, job::members, scheduler, false)::confirmOrder)
              .files(
                  new InputFiles(List.of(Path.of(FILE))),
                  new LoadOptions(
                          options.parse(),
                          options.delete(),
                          options.dryRun(),
                          options.strict(),
                          null)
                      .with(options.versioning())
                      .with(options.accepted()));
      if (receipt.repeated()) {
        notes.add(receipt.sentence());
      }
      return receipt.json(notes.stream().map(UploadProcess::inApiTerms).toList());
    }
  }
}
