package aloof.solve.bank;

import aloof.model.Unavailable;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.KeyGrant;
import aloof.proto.KeyOffer;
import aloof.proto.KeyReply;
import aloof.proto.KeyRequest;
import aloof.solve.protocol.Codec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's keys for one run, in memory only. Every request passes here: the gateway takes the
 * key that it names, hands that on to other gateways, or says that it lacks it. See {@code
 * KeyRelay} for the coordinator's part. Safe for many threads.
 */
final class Keyring {
  private final String bank;
  private final long run;
  private final Notary notary;
  private final LongSupplier random;
  private final ExchangeKey own;
  private final KeyOffer offer;

  /** Names the key that this gateway makes if it is asked to. Never 0. */
  private final long founded;

  /** A coordinator that takes over has another made, and its predecessor's requests may be late. */
  private final Map<Long, RunKey> keys = new ConcurrentHashMap<>();

  Keyring(String bank, long run, Notary notary, LongSupplier random) {
    this.bank = bank;
    this.run = run;
    this.notary = notary;
    this.random = random;
    own = new ExchangeKey(random);
    offer =
        notary.sign(KeyOffer.newBuilder().setBank(bank).setRun(run).setKey(own.publicKey).build());
    founded = random.getAsLong() | 1;
    keep(founded, Seal.randomBytes(Seal.KEY_BYTES, random));
  }

  private void keep(long id, byte[] key) {
    keys.putIfAbsent(id, new RunKey(run, new Seal(new SecretKeySpec(key, "AES")), random));
  }

  /**
   * @param solver answers the request. It gets the key if the request {@linkplain Codec#needsKey
   *     needs} it
   */
  BankReply handle(
      BankRequest request, BiFunction<BankRequest, @Nullable RunKey, BankReply> solver) {
    KeyRequest asked = request.getKeys();
    long id = idIn(request);
    KeyGrant grant = asked.getGrant();
    boolean taking = !keys.containsKey(id) && grant.getTo().equals(own.publicKey);
    Optional<KeyOffer> stranger =
        Stream.concat(
                taking ? Stream.of(grant.getGiver()) : Stream.empty(),
                asked.getOffersList().stream())
            .filter(other -> other.getRun() != run || !notary.accepts(other))
            .findFirst();
    if (stranger.isPresent()) {
      return envelope(request)
          .setHopeless(
              "%s doesn't share the run's key with %s: its member_authorities don't vouch for that gateway."
                  .formatted(bank, stranger.get().getBank()))
          .build();
    }
    if (taking) {
      keep(id, own.from(grant.getGiver().getKey()).open(grant.getKey(), context(id)));
    }
    RunKey key = keys.get(id);
    if (key == null) {
      return (Codec.needsKey(request) ? envelope(request) : solver.apply(request, null).toBuilder())
          .setKeys(KeyReply.newBuilder().setLacking(offer))
          .build();
    }
    BankReply reply = solver.apply(request, key);
    return asked.getFound() || asked.getOffersCount() > 0
        ? reply.toBuilder().setKeys(give(id, key, asked.getOffersList())).build()
        : reply;
  }

  /** The key that a request was answered under. */
  RunKey keyOf(BankRequest request) {
    RunKey key = keys.get(idIn(request));
    if (key == null) {
      throw new Unavailable("This gateway lacks the run's key.");
    }
    return key;
  }

  private long idIn(BankRequest request) {
    return request.getKeys().getFound() ? founded : request.getKeys().getId();
  }

  private KeyReply give(long id, RunKey key, List<KeyOffer> takers) {
    KeyReply.Builder given = KeyReply.newBuilder().setId(id).setGiver(offer);
    for (KeyOffer taker : takers) {
      given.addKeys(
          own.to(taker.getKey()).close(key.seal().key().getEncoded(), context(id), random));
    }
    return given.build();
  }

  private String context(long id) {
    return "key " + id + " of run " + run;
  }

  private BankReply.Builder envelope(BankRequest request) {
    return BankReply.newBuilder()
        .setBank(bank)
        .setAttempt(request.getAttempt())
        .setSerial(request.getSerial());
  }
}
