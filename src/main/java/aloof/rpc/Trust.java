package aloof.rpc;

import aloof.model.Refusal;
import aloof.proto.Revocation;
import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Which certificates count: those that an authority of the site that they name has signed, and not
 * taken back. There is no common root, so no member, and not the consortium, can pass for another.
 *
 * <p>It starts from the configured authorities and takes the notes in order, each only if its
 * signer is trusted at that point. So a retired authority has no more say, and replacing a site's
 * authority in the file voids all that the old one said. Immutable, and dates play no part.
 */
public final class Trust {
  /** A note that has taken effect, and the site whose authority signed it. */
  public record Note(String site, TrustNote says) {
    /** Reads a note without checking its signature. */
    public static Note of(SignedNote signed) {
      try {
        return new Note(
            Subject.of(Signatures.decode(signed.getSignerList()).getFirst()).bank(),
            TrustNote.parseFrom(signed.getNote()));
      } catch (CertificateException | InvalidProtocolBufferException e) {
        throw new Refusal("That is not a note of an authority.");
      }
    }
  }

  private final List<X509Certificate> configured;
  private final List<SignedNote> notes;
  private final List<Note> effective = new ArrayList<>();
  private final ListMultimap<String, X509Certificate> authorities = ArrayListMultimap.create();
  private final List<X509Certificate> retired = new ArrayList<>();

  /** Every call asks about its caller, and a signature takes a millisecond to check. */
  private final Set<X509Certificate> vouchedFor = ConcurrentHashMap.newKeySet();

  Trust(List<X509Certificate> configured, List<SignedNote> notes) {
    this.configured = List.copyOf(configured);
    this.notes = List.copyOf(notes);
    configured.forEach(authority -> authorities.put(Subject.of(authority).bank(), authority));
    for (SignedNote signed : notes) {
      trustedSigner(signed)
          .ifPresent(
              signer -> {
                Note note = Note.of(signed);
                effective.add(note);
                if (note.says().getSoleAuthority()) {
                  retired.addAll(authorities.replaceValues(note.site(), List.of(signer)));
                }
              });
    }
  }

  /**
   * Leaves out the notes that none of these authorities, and no successor of theirs, has signed.
   */
  public static Trust of(List<X509Certificate> authorities, List<SignedNote> notes) {
    Trust configured = new Trust(authorities, List.of());
    return new Trust(authorities, notes.stream().filter(configured::accepts).toList());
  }

  List<X509Certificate> configured() {
    return configured;
  }

  /** All that it was given, in order. */
  public List<SignedNote> notes() {
    return notes;
  }

  /** The authorities that are trusted now. */
  public List<X509Certificate> authorities() {
    return List.copyOf(authorities.values());
  }

  /** Whether a note is known already, or would take effect now. */
  public boolean accepts(SignedNote note) {
    return notes.contains(note) || trustedSigner(note).isPresent();
  }

  /** Whether a trusted authority of the holder's site signed the chain's first certificate. */
  boolean vouchesFor(List<X509Certificate> chain) {
    if (vouchedFor.contains(chain.getFirst())) {
      return true;
    }
    boolean signed = leadsTo(authoritiesOf(chain.getFirst()), chain);
    if (signed) {
      vouchedFor.add(chain.getFirst());
    }
    return signed;
  }

  /** The same, also if that authority has since been retired. */
  boolean everVouchedFor(List<X509Certificate> chain) {
    String site = Subject.of(chain.getFirst()).bank();
    return vouchesFor(chain)
        || leadsTo(
            retired.stream().filter(old -> Authority.bankOf(old).equals(site)).toList(), chain);
  }

  public boolean revokes(X509Certificate certificate) {
    return !effective.isEmpty() && revokes(Subject.of(certificate).bank(), certificate);
  }

  /** Whether this site has taken it back. In a local cluster, another signs its web servers'. */
  public boolean revokes(String site, X509Certificate certificate) {
    String holder = Subject.of(certificate).name();
    List<String> names = List.of(holder, alias(site, holder));
    return effective.stream()
        .filter(note -> note.site().equals(site))
        .flatMap(note -> note.says().getRevokedList().stream())
        .anyMatch(revoked -> names.contains(revoked.getName()) && covers(revoked, certificate));
  }

  /** Stands for a person or a program in a note that leaves the site. No holder has such a name. */
  public static String alias(String site, String name) {
    return "#"
        + Hashing.sha256()
            .hashString(site + "/" + name, StandardCharsets.UTF_8)
            .toString()
            .substring(0, 16);
  }

  private static boolean covers(Revocation revoked, X509Certificate certificate) {
    boolean byStart =
        revoked.getSerial().isEmpty() || Subject.of(certificate).role().equals(Subject.HTTPS);
    return revoked.getSerial().equals(Authority.serialOf(certificate))
        || (byStart
            && certificate.getNotBefore().toInstant().toEpochMilli() < revoked.getStartingBefore());
  }

  /** A rotated authority is signed by the one before it, and a peer may know any of them. */
  private static boolean leadsTo(List<X509Certificate> known, List<X509Certificate> chain) {
    Set<TrustAnchor> anchors =
        known.stream()
            .map(authority -> new TrustAnchor(authority, null))
            .collect(Collectors.toSet());
    for (int length = 1; length <= chain.size() && !anchors.isEmpty(); length++) {
      try {
        PKIXParameters rules = new PKIXParameters(anchors);
        rules.setRevocationEnabled(false);
        rules.setDate(chain.getFirst().getNotBefore());
        CertPathValidator.getInstance("PKIX")
            .validate(
                CertificateFactory.getInstance("X.509").generateCertPath(chain.subList(0, length)),
                rules);
        return true;
      } catch (CertPathValidatorException _) {
        // An earlier authority may be the known one.
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
    return false;
  }

  private List<X509Certificate> authoritiesOf(X509Certificate certificate) {
    return authorities.asMap().getOrDefault(Subject.of(certificate).bank(), List.of()).stream()
        .toList();
  }

  private Optional<X509Certificate> trustedSigner(SignedNote note) {
    try {
      List<X509Certificate> chain = Signatures.decode(note.getSignerList());
      X509Certificate signer = chain.getFirst();
      boolean trusted =
          Subject.of(signer).role().equals(Subject.AUTHORITY)
              && (authoritiesOf(signer).stream()
                      .anyMatch(known -> known.getPublicKey().equals(signer.getPublicKey()))
                  || leadsTo(authoritiesOf(signer), chain))
              && Signatures.verifies(signer, note.getNote(), note.getSignature());
      var _ = Note.of(note);
      return trusted ? Optional.of(signer) : Optional.empty();
    } catch (GeneralSecurityException | Refusal _) {
      return Optional.empty();
    }
  }
}
