package aloof.solve;

import aloof.model.Score;
import aloof.model.Squares;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Claim;
import aloof.proto.Inquiry;
import aloof.proto.Points;
import aloof.proto.Sealed;
import aloof.proto.Vouchers;
import aloof.solve.proof.Pages;
import aloof.solve.proof.Rings;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;

/**
 * Holds every count of witnesses that a bank reports against its records. Few miscounts change a
 * list.
 */
final class VoucherWatch implements BiConsumer<BankRequest, BankReply> {
  final List<String> miscounts = new CopyOnWriteArrayList<>();
  private final MemoryConsortium consortium;
  private final SealedValues sealed = new SealedValues();
  private final Map<Long, double[]> byHandle = new HashMap<>();
  private final Map<Long, List<Double>> rings = new HashMap<>();
  private final Map<String, Sealed> lastBatches = new HashMap<>();

  VoucherWatch(MemoryConsortium consortium) {
    this.consortium = consortium;
  }

  /** Calls to one bank overlap, so it may vouch for a claim before it has answered that. */
  synchronized BankRequest sent(BankRequest request) {
    for (Inquiry inquiry : request.getInquire().getInquiriesList()) {
      note(inquiry.getClaimsList(), inquiry.getSealed());
    }
    return request;
  }

  private void note(List<Claim> made, Sealed batch) {
    for (int c = 0; c < made.size(); c++) {
      // A candidate is shown under its handle without rings, and that may be sent after its proof.
      rings.merge(
          made.get(c).getHandle(),
          Doubles.asList(Rings.of(made.get(c))),
          (old, now) -> now.isEmpty() ? old : now);
      byHandle.put(made.get(c).getHandle(), sealed.open(batch).get(c));
    }
  }

  @Override
  public synchronized void accept(BankRequest request, BankReply reply) {
    Points values = consortium.gateway(reply.getBank()).sealedValues(request, reply);
    note(request.getAdvance().getClaimsList(), lastBatches.get(reply.getBank()));
    if (reply.getAdvance().hasBatch()) {
      sealed.note(reply.getAdvance().getBatch(), values);
      lastBatches.put(reply.getBank(), reply.getAdvance().getBatch().getSealed());
    }
    if (reply.hasVouchers()) {
      check(reply.getBank(), reply.getVouchers());
    }
  }

  private void check(String bank, Vouchers vouchers) {
    List<double[]> live =
        SolverPropertiesTest.records(consortium, consortium.schema).stream()
            .filter(record -> record.bank().equals(bank))
            .map(SolverPropertiesTest.Stored::point)
            .toList();
    for (Pages.Proof proof : Pages.proofs(vouchers)) {
      long handle = proof.handle();
      double[] center = byHandle.get(handle);
      if (center == null) {
        // A record may cite a candidate that never got a proof. Nothing may count for that.
        if (!proof.rings().isEmpty() || !proof.members()) {
          miscounts.add(bank + " vouches for " + handle + ", which nobody has claimed");
        }
        continue;
      }
      double[] squares =
          live.stream()
              .mapToDouble(point -> Score.squaredDistance(center, point))
              .sorted()
              .toArray();
      if (proof.center() && Squares.radius(squares, 1) > 0) {
        miscounts.add(bank + " has no record at the center of " + handle);
      }
      int counted = 0;
      for (Pages.Ring ring : proof.rings()) {
        counted += ring.count();
        double kept = ring.square();
        int label = Math.getExponent(kept) - 512;
        if (Squares.radius(squares, counted) > (label < 0 ? kept : rings.get(handle).get(label))) {
          miscounts.add(bank + " counts too many around " + handle);
        }
      }
    }
  }
}
