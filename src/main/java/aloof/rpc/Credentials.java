package aloof.rpc;

import aloof.model.Refusal;
import aloof.proto.SignedNote;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * One holder's key and certificate, and whom it trusts. Both can change while it runs, and the
 * connections that a change outdates then close. Thread-safe.
 */
public final class Credentials {
  /** The certificates that a peer presented last, and when. */
  private record Seen(List<X509Certificate> chain, Instant at) {}

  private static final Duration SERVERS_KEPT = Duration.ofSeconds(30);
  private static final Duration COMMANDS_KEPT = Duration.ofDays(35);

  private final Caller self;
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private final Map<Caller, Seen> seen = new ConcurrentHashMap<>();
  private volatile KeyChain own;
  private volatile Trust trust;

  // Guarded by this: the authorities of the file, and those that take their place for some banks.
  private List<X509Certificate> ofFile;
  private Map<String, List<X509Certificate>> ofLedger = Map.of();

  /**
   * @param notes all revocations that the holder knows of, which hold from its first handshake.
   *     Those of an authority that was replaced are dropped.
   */
  public Credentials(KeyChain own, List<X509Certificate> authorities, List<SignedNote> notes) {
    this.own = own;
    this.ofFile = List.copyOf(authorities);
    this.trust = Trust.of(authorities, notes);
    this.self = Subject.of(own.certificate()).caller();
  }

  /** Reads PEM files, and refuses a certificate that the holder's own peers would refuse. */
  public static Credentials load(
      Path certificate, Path key, Path authorities, List<SignedNote> notes) {
    Credentials loaded = loadWhateverTheDate(certificate, key, authorities, notes);
    outOfDate(loaded.certificate())
        .ifPresent(
            why -> {
              throw new Refusal(certificate + " can't be used. " + why);
            });
    return loaded;
  }

  /** For a server, which outlives a clock that isn't set yet and a certificate that has expired. */
  public static Credentials loadWhateverTheDate(
      Path certificate, Path key, Path authorities, List<SignedNote> notes) {
    Credentials loaded =
        new Credentials(KeyChain.read(certificate, key), Pem.readCertificates(authorities), notes);
    if (!loaded.trust.everVouchedFor(loaded.own.chain())) {
      throw new Refusal(
          "%s can't be used: no authority of its site in %s signed it."
              .formatted(certificate, authorities));
    }
    return loaded;
  }

  /** Takes the key, the certificate and the authorities of newer credentials of the same holder. */
  public synchronized void replaceWith(Credentials newer) {
    if (!newer.self.equals(self)) {
      throw new Refusal(
          "The new certificate names %s, with the role %s. That needs a restart."
              .formatted(newer.self.name(), newer.self.role()));
    }
    if (!newer.own.chain().equals(own.chain())) {
      own = newer.own;
    }
    ofFile = newer.trust.configured();
    reconfigure();
  }

  /** From now on these banks have these authorities, whatever the file says. */
  public synchronized void trustBanks(Map<String, List<X509Certificate>> authorities) {
    ofLedger = Map.copyOf(authorities);
    reconfigure();
  }

  private synchronized void reconfigure() {
    List<X509Certificate> configured = new ArrayList<>(ofFile);
    configured.removeIf(authority -> ofLedger.containsKey(Authority.bankOf(authority)));
    ofLedger.values().forEach(configured::addAll);
    trust = new Trust(configured, trust.notes());
    listeners.forEach(Runnable::run);
  }

  /** Adds the notes that are new. A forged one has no effect. */
  public synchronized void learn(List<SignedNote> notes) {
    List<SignedNote> all =
        Stream.concat(trust.notes().stream(), notes.stream()).distinct().toList();
    if (all.size() != trust.notes().size()) {
      trust = new Trust(trust.configured(), all);
      listeners.forEach(Runnable::run);
    }
  }

  public Caller self() {
    return self;
  }

  public KeyChain own() {
    return own;
  }

  public X509Certificate certificate() {
    return own.certificate();
  }

  public Trust trust() {
    return trust;
  }

  /**
   * The certificates of the peers that have called lately, or tried to with one that is out of
   * date. A server calls every few seconds, and a command may be a monthly job.
   */
  public List<X509Certificate> seenLately() {
    Instant now = Instant.now();
    return seen.entrySet().stream()
        .filter(
            peer ->
                peer.getValue()
                    .at()
                    .plus(peer.getKey().role().serves() ? SERVERS_KEPT : COMMANDS_KEPT)
                    .isAfter(now))
        .map(peer -> peer.getValue().chain())
        .filter(chain -> withdrawn(chain).isEmpty())
        .map(List::getFirst)
        .toList();
  }

  /** Why peers refuse this holder, if they do. */
  public Optional<String> defect() {
    return refusal(own.chain());
  }

  /** Why a certificate isn't valid now, as a sentence. */
  private static Optional<String> outOfDate(X509Certificate certificate) {
    Instant now = Instant.now();
    Instant starts = certificate.getNotBefore().toInstant();
    Instant ends = certificate.getNotAfter().toInstant();
    if (!now.isBefore(starts) && !now.isAfter(ends)) {
      return Optional.empty();
    }
    String name = Subject.of(certificate).name();
    return Optional.of(
        now.isAfter(ends)
            ? "The certificate of %s expired at %s.".formatted(name, ends)
            : "The certificate of %s is valid only from %s. Check this machine's clock."
                .formatted(name, starts));
  }

  /** Why a peer may not connect now. */
  Optional<String> refusal(List<X509Certificate> chain) {
    return withdrawn(chain).or(() -> outOfDate(chain.getFirst()));
  }

  /** Why a peer may not even stay connected. Expiry alone breaks no connection between servers. */
  Optional<String> withdrawn(List<X509Certificate> chain) {
    Trust now = trust;
    if (!now.vouchesFor(chain)) {
      return Optional.of(
          "The certificate of "
              + Subject.of(chain.getFirst()).name()
              + " is from an authority that is retired or unknown.");
    }
    return now.revokes(chain.getFirst())
        ? Optional.of("The certificate of " + Subject.of(chain.getFirst()).name() + " is revoked.")
        : Optional.empty();
  }

  void see(Caller peer, List<X509Certificate> chain) {
    if (withdrawn(chain).isEmpty()) {
      seen.put(peer, new Seen(chain, Instant.now()));
    }
  }

  /** Calls the listener, which must not block, after each change until the result is run. */
  public Runnable onChange(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Ends the handshake, in either direction, with every peer but the admitted. */
  X509ExtendedTrustManager trustManager(Predicate<Caller> admitted) {
    return new PeerTrust(this, admitted);
  }

  /** The certificates of the peer of a finished handshake. */
  static List<X509Certificate> chainOf(SSLSession session) {
    try {
      List<X509Certificate> chain = new ArrayList<>();
      for (var certificate : session.getPeerCertificates()) {
        chain.add((X509Certificate) certificate);
      }
      return chain;
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException(e);
    }
  }
}
