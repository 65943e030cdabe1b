package aloof.server.setup;

import aloof.gateway.LoadConfirmer;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.CertificateReport;
import aloof.proto.NewRevocations;
import aloof.proto.ProcessEntry;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import aloof.proto.TrustRequest;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Credentials;
import aloof.rpc.Pem;
import aloof.rpc.Subject;
import aloof.rpc.Trust;
import aloof.server.process.Expiries;
import aloof.server.process.TrustKeeper;
import com.google.protobuf.Empty;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes back certificates of a site whose authority is in the folder. Each method that does so
 * returns the processes that did not answer, which learn of it when they are back.
 */
public final class Revoker {
  private final ClusterFolder folder;
  private final String site;
  private final KeyIssuer keys;
  private final List<ProcessEntry> processes;

  public Revoker(ClusterFolder folder, String site) {
    this.folder = folder;
    this.site = site;
    keys = new KeyIssuer(new FolderPaths(folder.dir()));
    processes = folder.processes().stream().filter(entry -> entry.getBank().equals(site)).toList();
  }

  /** The site's revocations, oldest first. An alias shows only where the name was lost. */
  public List<TrustNote> list() {
    List<TrustNote> all =
        folder
            .askMembers(
                site, folder.network(site), TrustKeeper.EXCHANGE, TrustRequest.getDefaultInstance())
            .getNotesList()
            .stream()
            .map(Trust.Note::of)
            .filter(note -> note.site().equals(site))
            .map(Trust.Note::says)
            .toList();
    List<TrustNote> repeats =
        all.stream().filter(note -> !note.getShared()).map(this::aliased).toList();
    return all.stream().filter(note -> !repeats.contains(note)).toList();
  }

  /** A note about people as the ledger keeps it, so that no loss of the site's data undoes it. */
  private TrustNote aliased(TrustNote note) {
    TrustNote.Builder shared = note.toBuilder().setShared(true);
    shared.getRevokedBuilderList().forEach(each -> each.setName(Trust.alias(site, each.getName())));
    return shared.build();
  }

  /** Every certificate that the holder has been given so far. */
  public List<String> revoke(String name) {
    // A mistyped name must not pass for a key that is shut out.
    X509Certificate newest = keys.current(site, processes).get(name);
    if (newest == null) {
      throw new Refusal("%s has issued no certificate to '%s'.".formatted(folder.dir(), name));
    }
    boolean machine = isListed(name) || formerMachines().contains(name);
    return publish(
        List.of(note(machine).addAllRevoked(CertificateStarts.upTo(newest, Instant.now()))));
  }

  /** This certificate alone or, if it is a machine's, with the HTTPS one that goes with it. */
  public List<String> revoke(Path file) {
    X509Certificate certificate = Pem.readCertificates(file).getFirst();
    Subject subject = Subject.of(certificate);
    if (subject.role().equals(Subject.HTTPS)) {
      throw new Refusal(
          "%s is a web server's certificate, which is revoked with its machine's. Give %s.crt."
              .formatted(file, subject.name()));
    }
    var holder = subject.caller();
    if (!holder.bank().equals(site)) {
      throw new Refusal(file + " is another site's certificate.");
    }
    if (!holder.role().serves()) {
      return publish(List.of(note(false).addRevoked(CertificateStarts.only(certificate))));
    }
    X509Certificate newest = keys.current(site, processes).getOrDefault(holder.name(), certificate);
    return publish(
        List.of(
            note(true)
                .addRevoked(CertificateStarts.withHttps(certificate, newest, Instant.now()))));
  }

  /**
   * Every certificate that a newer one has replaced, those of the machines that the site has moved
   * away from, and the site's earlier authorities.
   */
  public List<String> revokeSuperseded() {
    Map<String, X509Certificate> current = keys.current(site, processes);
    checkInstalled(current);
    TrustNote.Builder people = note(false);
    TrustNote.Builder machines = note(true).setSoleAuthority(true);
    Set<String> former = formerMachines();
    current.forEach(
        (name, certificate) -> {
          Instant before =
              former.contains(name)
                  ? CertificateStarts.after(certificate)
                  : certificate.getNotBefore().toInstant();
          (isListed(name) || former.contains(name) ? machines : people)
              .addRevokedBuilder()
              .setName(name)
              .setStartingBefore(before.toEpochMilli());
        });
    return publish(List.of(people, machines));
  }

  /** Refuses to lock out a process that may not have been given its new files. */
  private void checkInstalled(Map<String, X509Certificate> current) {
    List<String> behind = new ArrayList<>();
    var reports = folder.askAll(processes, Expiries.REPORT, Empty.getDefaultInstance());
    reports.forEach(
        (entry, report) -> {
          long starts =
              Objects.requireNonNull(current.get(entry.getName()))
                  .getNotBefore()
                  .toInstant()
                  .toEpochMilli();
          if (report.getCertificatesList().stream()
              .anyMatch(
                  own ->
                      own.getUse() == CertificateReport.Certificate.Use.OWN
                          && own.getStarts() < starts)) {
            behind.add(entry.getName());
          }
        });
    if (!behind.isEmpty()) {
      throw new Unavailable(
          "Nothing was revoked, because these still use their old certificates: %s. Copy their new files first."
              .formatted(String.join(", ", behind)));
    }
    List<String> shutOut = keys.revoked();
    List<String> silent =
        processes.stream()
            .filter(entry -> !reports.containsKey(entry))
            .map(ProcessEntry::getName)
            .filter(name -> !shutOut.contains(name))
            .toList();
    if (!silent.isEmpty()) {
      throw new Unavailable(
          "Nothing was revoked, because these didn't say which certificates they use: %s. Repeat this when they are back, or first shut out each that is gone with --name."
              .formatted(String.join(", ", silent)));
    }
  }

  private List<String> publish(List<TrustNote.Builder> notes) {
    Authority authority = keys.authority(site);
    List<SignedNote> signed =
        notes.stream()
            .map(TrustNote.Builder::build)
            .flatMap(note -> note.getShared() ? Stream.of(note) : Stream.of(note, aliased(note)))
            .map(authority::sign)
            .toList();
    TrustRequest request = TrustRequest.newBuilder().addAllNotes(signed).build();
    List<ProcessEntry> members = ClusterFolder.members(site, folder.seating(site));
    // The folder's own key may be among the revoked, so these calls are made with a new one.
    Credentials credentials = keys.temporaryCredentials(Caller.ownRevoker(site));
    try (var network = folder.networkFor(credentials, site)) {
      folder.askMembers(site, network, TrustKeeper.EXCHANGE, request);
      TrustKeeper.store(
          new FolderPaths(folder.dir()).revocations(site),
          Stream.concat(credentials.trust().notes().stream(), signed.stream()).distinct().toList());
      var told = folder.askAll(processes, _ -> network, TrustKeeper.EXCHANGE, request);
      if (!site.isEmpty()) {
        confirm(signed, members);
      }
      return processes.stream()
          .filter(entry -> !told.containsKey(entry))
          .map(ProcessEntry::getName)
          .toList();
    }
  }

  /** The ledger cuts the link of a revoked gateway, so only another can bring its answer. */
  private void confirm(List<SignedNote> notes, List<ProcessEntry> gateways) {
    List<String> shutOut = keys.revoked();
    List<String> sound =
        gateways.stream()
            .filter(each -> !shutOut.contains(each.getName()))
            .map(ProcessEntry::getAddress)
            .toList();
    String putBack =
        " If its data folders are put back before that, run aloof revoke --list from this folder.";
    if (sound.isEmpty()) {
      throw new Unavailable(
          "The key is revoked at this bank, but no gateway is left through which the coordinators could confirm that, so a restore could bring it back. The bank tells them once a gateway has new files from aloof setup renew --name."
              + putBack);
    }
    new LoadConfirmer(folder.backup(site), () -> sound, folder.scheduler(), false)
        .confirmRevocations(
            NewRevocations.newBuilder().addAllNotes(notes).build(),
            "The bank tells them when it links." + putBack);
  }

  private Set<String> formerMachines() {
    return keys.formerMachines(site, processes).keySet();
  }

  private boolean isListed(String name) {
    return processes.stream().anyMatch(entry -> entry.getName().equals(name));
  }

  private static TrustNote.Builder note(boolean shared) {
    return TrustNote.newBuilder().setAt(System.currentTimeMillis()).setShared(shared);
  }
}
