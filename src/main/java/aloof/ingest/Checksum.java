package aloof.ingest;

import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** What a list gives as a file's checksum, whose length shows the algorithm. */
record Checksum(Path list, Path subject, String hex) {
  void verify() {
    String algorithm =
        switch (hex.length()) {
          case 32 -> "MD5";
          case 40 -> "SHA-1";
          default -> "SHA-" + 4 * hex.length();
        };
    try (var bytes = Files.newInputStream(subject)) {
      var digest = MessageDigest.getInstance(algorithm);
      new DigestInputStream(bytes, digest).transferTo(OutputStream.nullOutputStream());
      if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(hex)) {
        throw new Refusal(
            "%s does not have the %s checksum in %s. Copy it again, or move the list away if it is outdated or has another kind of checksum."
                .formatted(subject, algorithm, list));
      }
    } catch (NoSuchAlgorithmException _) {
      throw new Refusal(
          list + " has checksums of an unknown kind. Check the files, and move the list away.");
    } catch (IOException e) {
      throw FileErrors.unreadable(subject, e);
    }
  }
}
