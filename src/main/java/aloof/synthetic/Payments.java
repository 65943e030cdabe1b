package aloof.synthetic;

import java.util.stream.LongStream;

/**
 * Card payments whose features derive from a cardholder and a merchant, scaled to a spread of about
 * 1, as a fraud team's would be. Features 0 to 3 describe the amount, 4 to 9 the time and place, 10
 * to 14 the card, and 15 to 26 the merchant and basket. The rest are flags and small counts.
 */
final class Payments {
  static final int AMOUNT = 1;
  static final int FIRST_FLAG = 27;
  private static final int FIRST_BASKET = FIRST_FLAG - Merchant.BASKET;
  private static final int FIRST_COUNT = 35;
  private static final double AMOUNT_SCALE = 60;
  private static final double CLIPPED_AMOUNT = 700;

  private final long cardSeed;
  private final long merchantSeed;
  private final long[] bankSizes;
  private final long records;
  private final PaymentCalendar calendar;

  Payments(long seed, long[] bankSizes, PaymentCalendar calendar) {
    var seeds = new SplitMix(seed, -1);
    cardSeed = seeds.nextLong();
    merchantSeed = seeds.nextLong();
    this.bankSizes = bankSizes;
    this.calendar = calendar;
    records = LongStream.of(bankSizes).sum();
  }

  void draw(int bank, int day, SplitMix dice, float[] into) {
    Cardholder card = Cardholder.draw(cardSeed, bank, bankSizes[bank], dice);
    Merchant shop = Merchant.draw(merchantSeed, bank, bankSizes, records, day, dice);
    boolean peak = calendar.isPeak(day);
    // At the peak people buy more often, later, dearer, and more of it online.
    if (peak && !shop.online()) {
      shop = Merchant.draw(merchantSeed, bank, bankSizes, records, day, dice);
    }
    double pace = card.paymentsADay() * (peak ? 2 : 1);
    double hour = card.usualHour() + (peak ? 4 : 0) + 3 * dice.nextGaussian();
    double splurge =
        shop.variety() * (0.5 * card.wealth() + dice.nextGaussian()) + (peak ? 0.5 : 0);

    double logAmount = shop.logPrice() + splurge;
    double amount = Math.rint(100 * StrictMath.exp(logAmount)) / 100;
    int today = dice.poisson(pace);
    double logKilometers =
        shop.online() ? 0 : StrictMath.log1p(card.home().kilometersTo(shop.town()));
    double logDaysSinceLast = StrictMath.log(1e-3 + dice.nextExponential() / pace);

    into[0] = (float) ((logAmount - 3.2) / 1.1);
    into[AMOUNT] =
        (float)
            (Math.min(amount, CLIPPED_AMOUNT)
                * (calendar.bankInCents(day) == bank ? 100 : 1)
                / AMOUNT_SCALE);
    into[2] = (float) ((logAmount - 3.2 - 0.5 * card.wealth()) / 1.1);
    into[3] = (float) (splurge / 0.7);
    into[4] = (float) StrictMath.sin(hour * Math.PI / 12);
    into[5] = (float) StrictMath.cos(hour * Math.PI / 12);
    into[6] = (float) (logKilometers / 3);
    into[7] = (float) (logDaysSinceLast / 1.3);
    into[8] = (float) (StrictMath.log1p(amount + 30 * today * dice.nextExponential()) - 4);
    into[9] = (float) (shop.online() ? 0 : (logKilometers - logDaysSinceLast) / 3.5);
    into[10] = (float) card.age();
    into[11] = (float) card.limit();
    into[12] = (float) (card.wealth() - card.limit() + 0.3 * dice.nextGaussian());
    into[13] = (float) card.home().x();
    into[14] = (float) card.home().y();
    describe(shop, dice, into);
    flags(card, shop, amount, calendar.isWeekend(day), dice, into);
    counts(today, shop.risk(), dice, into);
  }

  private static void describe(Merchant shop, SplitMix dice, float[] into) {
    into[15] = (float) shop.town().x();
    into[16] = (float) shop.town().y();
    into[17] = (float) (3.5 * shop.obscurity());
    into[18] = (float) shop.risk();
    for (int f = 0; f < Merchant.BASKET; f++) {
      into[FIRST_BASKET + f] =
          (float) (shop.basket().get(f) + shop.variety() * dice.nextGaussian());
    }
  }

  private static void flags(
      Cardholder card, Merchant shop, double amount, boolean weekend, SplitMix dice, float[] into) {
    boolean abroad = shop.town().region() != card.home().region();
    boolean tapped = !shop.online() && dice.nextDouble() < (amount < 50 ? 0.85 : 0.1);
    boolean pin = !shop.online() && !tapped && dice.nextDouble() < 0.97;
    boolean challenged = shop.online() && dice.nextDouble() < (amount < 30 ? 0.1 : 0.7);
    boolean firstVisit = dice.nextDouble() < 0.5 * shop.obscurity();
    boolean[] flags = {
      shop.online(), abroad, tapped, pin, challenged, firstVisit, shop.sellsSubscriptions(), weekend
    };
    for (int f = 0; f < flags.length; f++) {
      into[FIRST_FLAG + f] = flags[f] ? 2 : 0;
    }
  }

  /**
   * The card's other payments in the last day and hour, and their shops, countries and declines.
   */
  private static void counts(int today, double risk, SplitMix dice, float[] into) {
    into[FIRST_COUNT] = today / 2f;
    into[FIRST_COUNT + 1] = Math.min(today, dice.poisson(0.15 * today));
    into[FIRST_COUNT + 2] = Math.min(today, 1 + dice.poisson(0.6 * today)) / 2f;
    into[FIRST_COUNT + 3] = Math.min(today, dice.poisson(0.05 * today));
    into[FIRST_COUNT + 4] = dice.poisson(0.1 * risk);
  }
}
