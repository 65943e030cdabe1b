package aloof.ingest;

import aloof.model.CardNumber;
import aloof.model.Refusal;
import aloof.storage.piece.IdKeys;
import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the ids that could be card numbers. One number in ten passes their check digit by chance,
 * and one ends in a zero, so only a share that chance can't explain refuses a load.
 */
final class CardNumbers {
  private static final double CHANCE = 0.1;
  private static final double LEAST_SHARE = 0.25;
  private static final double MOST_DOUBT = 2e-6;
  private static final int SAMPLED = 1024;

  /**
   * For the numbers inside ids with the lowest hashes, whether each could be a card's. Many ids may
   * share one, such as their batch's, and its check digit is then right only once.
   */
  private final NavigableMap<Long, Boolean> inside = new TreeMap<>();

  private long ids;
  private long cardsInside;
  private long cards;
  private long cutCards;

  void add(String id) {
    ids++;
    cards += CardNumber.couldBe(id) ? 1 : 0;
    cutCards += CardNumber.couldBeCut(id) ? 1 : 0;
    String part = CardNumber.shapeInside(id);
    if (!part.isEmpty() && !part.equals(id)) {
      boolean card = CardNumber.couldBe(part);
      cardsInside += card ? 1 : 0;
      sample(Hashing.farmHashFingerprint64().hashUnencodedChars(part).asLong(), card);
    }
  }

  /** The same as for its text. */
  void add(long id) {
    ids++;
    boolean card = CardNumber.couldBe(id);
    cards += card ? 1 : 0;
    cutCards += CardNumber.couldBeCut(id) ? 1 : 0;
    if (id < 0 && CardNumber.hasShape(id)) {
      cardsInside += card ? 1 : 0;
      sample(IdKeys.mix(id), card);
    }
  }

  private void sample(long hash, boolean card) {
    if (inside.size() < SAMPLED || hash < inside.lastKey()) {
      inside.put(hash, card);
    }
    if (inside.size() > SAMPLED) {
      inside.pollLastEntry();
    }
  }

  void add(CardNumbers more) {
    ids += more.ids;
    cards += more.cards;
    cutCards += more.cutCards;
    cardsInside += more.cardsInside;
    more.inside.forEach(this::sample);
  }

  private static boolean areMany(long found, long ids) {
    double share = found / (double) ids;
    // Chernoff's bound on the logarithm of the chance of so many.
    double surprise =
        found * Math.log(share / CHANCE)
            + (found == ids ? 0 : (ids - found) * Math.log((1 - share) / (1 - CHANCE)));
    return share >= LEAST_SHARE && Math.exp(-surprise) < MOST_DOUBT;
  }

  void refuseIfMany(String table) {
    if (areMany(cards, ids)
        || areMany(cutCards, ids)
        || (areMany(cardsInside, ids)
            && areMany(Collections.frequency(inside.values(), true), inside.size()))) {
      throw new Refusal(
          table
              + ": the ids look like card numbers, and a listed id stays at every site for good. Load other ids, or run aloof pseudonyms --on before the bank's first load. Give --accept-card-ids if other banks may see these.");
    }
  }
}
