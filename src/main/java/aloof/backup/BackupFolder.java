package aloof.backup;

import aloof.model.Refusal;
import aloof.proto.BackupManifest;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.raft.Checksummed;
import aloof.raft.DeviceReads;
import aloof.raft.ratis.BackupService;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.Damage;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Reads a backup, checking all that it reads.
 *
 * <pre>
 * manifest   a {@link Checksummed} {@link BackupManifest}
 * state/     the saved state and its bulk files, named by their SHA-256
 * pieces/    a bank's records, as its machines store them
 * lock       empty, and locked by the {@link BackupWriter}
 * </pre>
 */
record BackupFolder(Path dir) {
  static final int FORMAT = 1;
  static final String MANIFEST = "manifest";
  static final String STATE = "state";
  static final String PIECES = "pieces";

  static String describe(String site) {
    return site.isEmpty() ? "the ledger" : site;
  }

  static String fileName(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  boolean hasManifest() {
    return Files.exists(dir.resolve(MANIFEST));
  }

  BackupManifest manifest() {
    Path file = dir.resolve(MANIFEST);
    if (!hasManifest()) {
      throw new Refusal(dir + " holds no finished backup: " + file + " is missing.");
    }
    BackupManifest manifest;
    try {
      manifest = BackupManifest.parseFrom(Checksummed.open(read(file).toByteArray()));
    } catch (IOException _) {
      throw damaged(file);
    }
    if (manifest.getFormat() != FORMAT) {
      throw new Refusal(
          "%s has format %d, and this release reads %d."
              .formatted(file, manifest.getFormat(), FORMAT));
    }
    return manifest;
  }

  /** Refuses another site's. */
  BackupManifest manifest(String site) {
    BackupManifest manifest = manifest();
    if (!manifest.getSite().equals(site)) {
      throw new Refusal(
          "%s holds a backup of %s, not of %s."
              .formatted(dir, describe(manifest.getSite()), describe(site)));
    }
    return manifest;
  }

  /** Reads all that a state lists, and returns the bytes of it all. */
  @CanIgnoreReturnValue
  long check(SiteState state) {
    long bytes = state.bytes().size() + PieceLists.bytes(state.pieces());
    for (ByteString digest : state.files().keySet()) {
      bytes += file(digest).size();
    }
    Site.inBatches(state.pieces(), batch -> batch.forEach(this::piece));
    return bytes;
  }

  /** A saved state or a bulk file. */
  ByteString file(ByteString digest) {
    Path file = dir.resolve(STATE).resolve(fileName(digest));
    ByteString bytes = read(file);
    if (!BackupService.digest(bytes).equals(digest)) {
      throw damaged(file);
    }
    return bytes;
  }

  PieceFile piece(PieceRef ref) {
    PieceName name = PieceName.of(ref);
    Path file = dir.resolve(PIECES).resolve(name.file());
    ByteString bytes = read(file);
    try {
      PieceStore.verify(ref, bytes);
    } catch (Damage _) {
      throw damaged(file);
    }
    return PieceFile.newBuilder().setRef(ref).setBytes(bytes).build();
  }

  private static ByteString read(Path file) {
    try {
      return UnsafeByteOperations.unsafeWrap(DeviceReads.readAll(file));
    } catch (NoSuchFileException _) {
      throw new Refusal("The backup is damaged: " + file + " is missing.");
    } catch (IOException e) {
      throw new UncheckedIOException("Can't read " + file, e);
    }
  }

  private static Refusal damaged(Path file) {
    return new Refusal("The backup is damaged: " + file + " fails its checksum.");
  }
}
