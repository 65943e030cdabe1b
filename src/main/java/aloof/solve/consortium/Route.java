package aloof.solve.consortium;

import aloof.proto.BeginReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The order in which the other banks' sections probe for one bank's candidates. It begins in one of
 * the largest banks, where a few messages reach many records, and ends with the smallest. Each
 * section comes once, so different stretches find different records.
 */
final class Route {
  /** Spreads the banks' starts evenly over the large banks' records, however many there are. */
  private static final double GOLDEN = 0.6180339887498949;

  /** So many of a bank's sections from one on, around its ring. */
  record Leg(int bank, int first, int sections) {}

  private final List<BeginReply> banks;
  private final List<Leg> legs = new ArrayList<>();
  private final double records;

  Route(int source, List<BeginReply> banks) {
    this.banks = banks;
    List<Integer> others =
        IntStream.range(0, banks.size())
            .filter(bank -> bank != source && weight(bank) > 0)
            .boxed()
            .sorted(Comparator.comparingDouble(bank -> -weight(bank)))
            .collect(Collectors.toCollection(ArrayList::new));
    records = others.stream().mapToDouble(this::weight).sum();
    int large = 0;
    double ofLarge = 0;
    for (; 2 * ofLarge < records; large++) {
      ofLarge += weight(others.get(large));
    }
    double start = (source * GOLDEN) % 1;
    double at = start * ofLarge;
    int first = 0;
    for (; first + 1 < large && at >= weight(others.get(first)); first++) {
      at -= weight(others.get(first));
    }
    Collections.rotate(others.subList(0, large), -first);
    for (int bank : others) {
      int sections = banks.get(bank).getSections();
      double offset = legs.isEmpty() ? at / weight(bank) : start;
      legs.add(new Leg(bank, (int) (offset * sections) % sections, sections));
    }
  }

  private double weight(int bank) {
    return (double) banks.get(bank).getNeighborhood();
  }

  /** The sections between two shares of the other banks' records. */
  List<Leg> stretch(double from, double to) {
    List<Leg> stretch = new ArrayList<>();
    double before = 0;
    for (Leg leg : legs) {
      int start = passed(leg, before, from);
      int end = passed(leg, before, to);
      if (start < end) {
        stretch.add(new Leg(leg.bank, (leg.first + start) % leg.sections, end - start));
      }
      before += weight(leg.bank);
    }
    return stretch;
  }

  /** How many of a leg's sections lie before a share. It never falls as the share rises. */
  private int passed(Leg leg, double before, double share) {
    double part = share >= 1 ? 1 : (share * records - before) / weight(leg.bank);
    return Math.clamp(Math.round(part * leg.sections), 0, leg.sections);
  }
}
