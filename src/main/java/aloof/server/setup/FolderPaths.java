package aloof.server.setup;

import aloof.proto.SignedNote;
import aloof.rpc.Caller;
import aloof.rpc.Trust;
import aloof.server.process.Configs;
import aloof.server.process.TrustKeeper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where things are in a cluster's folder. A machine needs only {@code config/NAME.*} and {@code
 * config/authorities.pem}. A site is a bank's name, or the empty string for the consortium.
 */
public record FolderPaths(Path dir) {
  static final String AUTHORITIES = "authorities.pem";

  public FolderPaths {
    dir = dir.toAbsolutePath().normalize();
  }

  /** A certificate's file and its key's, which differ only in their endings. */
  public record KeyFiles(Path stem) {
    Path certificate() {
      return Path.of(stem + ".crt");
    }

    public Path key() {
      return Path.of(stem + ".key");
    }

    /** What leads from a rotated authority back to the earlier ones. */
    Path lineage() {
      return Path.of(stem + ".lineage");
    }

    boolean exist() {
      return Files.exists(key());
    }

    /** The holder's name, unless it was issued under another. */
    String name() {
      return stem.getFileName().toString();
    }
  }

  public Path cluster() {
    return dir.resolve("cluster.conf");
  }

  public Path config(String name) {
    return dir.resolve("config").resolve(name + ".conf");
  }

  public Path authorities() {
    return dir.resolve("config").resolve(AUTHORITIES);
  }

  public Path data(String name) {
    return dir.resolve("data").resolve(name);
  }

  public Path log(String name) {
    return dir.resolve("logs").resolve(name + ".log");
  }

  public Path pid(String name) {
    return dir.resolve("pids").resolve(name);
  }

  Path token(String bank) {
    return dir.resolve("keys").resolve(bank + ".token");
  }

  /** Who held a site's seats when a command last asked. */
  Path seating(String site) {
    return Path.of(client(site).stem() + ".seating");
  }

  /** The members that a folder remembers would lead it back to the machines that it has left. */
  void forgetSeating(String site) {
    delete(seating(site));
  }

  /** Its keys stay, so that they can still be revoked. */
  void forgetConfig(String name) {
    delete(config(name));
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  KeyFiles process(String name) {
    return new KeyFiles(dir.resolve("config").resolve(name));
  }

  /** Whether a machine of this name has had a key, also if the folder no longer lists it. */
  boolean hasIssued(String name) {
    return process(name).exist();
  }

  KeyFiles https(String name) {
    return process(name + ".https");
  }

  public KeyFiles client(String site) {
    return new KeyFiles(dir.resolve("keys").resolve(Caller.ownClient(site).name()));
  }

  KeyFiles auditor(String bank) {
    return new KeyFiles(dir.resolve("keys").resolve(Caller.ownAuditor(bank).name()));
  }

  KeyFiles backup(String site) {
    return new KeyFiles(
        dir.resolve("keys").resolve((site.isEmpty() ? "ledger" : site + "-bank") + "-backup"));
  }

  /** Where a command looks for the key of a holder with this role and site. */
  KeyFiles keyOf(Caller holder) {
    return switch (holder.role()) {
      case AUDITOR -> auditor(holder.bank());
      case BACKUP -> backup(holder.bank());
      default -> client(holder.bank());
    };
  }

  KeyFiles authority(String site) {
    return new KeyFiles(dir.resolve("authority").resolve(site.isEmpty() ? "consortium" : site));
  }

  /** Where a rotation puts the new authority, until it has replaced all of the old one's files. */
  KeyFiles nextAuthority(String site) {
    return new KeyFiles(Path.of(authority(site).stem() + ".next"));
  }

  /**
   * Exists from the making of a site's authority until its first setup. It is not among the
   * authority's files, so a folder that was given those is set up as another copy.
   */
  Path firstCopy(String site) {
    return dir.resolve(authority(site).name() + ".first");
  }

  void forgetFirstCopy(String site) {
    if (!site.isEmpty() && Files.exists(firstCopy(site))) {
      markUnjoined(site);
    }
    delete(firstCopy(site));
  }

  /**
   * Exists from a bank's first setup until a load from this folder is confirmed. It outlasts the
   * bank's machines, which can't tell that they were a member's once emptied.
   */
  private Path unjoined(String bank) {
    return dir.resolve(bank + ".unjoined");
  }

  void markUnjoined(String bank) {
    Configs.writeText(unjoined(bank), "The first confirmed load from this folder uses this up.\n");
  }

  /** A read-only folder can't tell, since it would have kept the mark. */
  public boolean isUnjoined(String bank) {
    return Files.exists(unjoined(bank)) && Files.isWritable(dir);
  }

  public void markJoined(String bank) {
    if (isUnjoined(bank)) {
      delete(unjoined(bank));
    }
  }

  /** What the authority has revoked from this folder. */
  Path revocations(String site) {
    return Path.of(authority(site).stem() + ".revocations");
  }

  /** The certificates of the keys that were given out in folders of their own. */
  Path issued(String site) {
    return Path.of(authority(site).stem() + ".issued");
  }

  /** What a folder without the site's authority has heard of its revocations. */
  Path heardRevocations(String site) {
    return Path.of(client(site).stem() + ".revocations");
  }

  /** The site's revocations that this folder knows of. */
  List<SignedNote> notes(String site) {
    return Stream.of(revocations(site), heardRevocations(site))
        .flatMap(file -> TrustKeeper.read(file).orElse(List.of()).stream())
        .distinct()
        .toList();
  }

  /** Leaves out those that name people, since a command only needs to know the machines'. */
  void keepHeard(String site, List<SignedNote> notes) {
    List<SignedNote> shared =
        notes.stream().filter(note -> Trust.Note.of(note).says().getShared()).toList();
    if (shared.isEmpty()) {
      delete(heardRevocations(site));
    } else if (!TrustKeeper.read(heardRevocations(site)).equals(Optional.of(shared))) {
      TrustKeeper.store(heardRevocations(site), shared);
    }
  }
}
