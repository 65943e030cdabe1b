package aloof.solve.proof;

import aloof.proto.Confirm;
import aloof.proto.Vouchers;
import aloof.solve.proof.WitnessCounts.Need;
import java.util.ArrayList;
import java.util.List;

/** Spells out the pages of a check. */
public final class Pages {
  /** Some witnesses within one squared radius, or with one label. */
  public record Ring(double square, int count) {}

  public record Proof(long handle, boolean center, boolean members, List<Ring> rings) {}

  private Pages() {}

  public static List<Proof> proofs(Vouchers page) {
    List<Proof> all = new ArrayList<>();
    for (var in = new WitnessCounts.Reader(page); !in.isDone(); in.next()) {
      List<Ring> rings = new ArrayList<>();
      while (in.nextEntry()) {
        if (in.count > 0) {
          rings.add(new Ring(in.square, in.count));
        }
      }
      all.add(new Proof(in.handle, in.need == Need.CENTER, in.need == Need.MEMBERS, rings));
    }
    return all;
  }

  public static List<Ring> rings(Vouchers page) {
    return proofs(page).stream().flatMap(proof -> proof.rings.stream()).toList();
  }

  public static int count(Confirm page) {
    int count = 0;
    for (var in = new Confirmations.Reader(page); in.next(); ) {
      count++;
    }
    return count;
  }
}
