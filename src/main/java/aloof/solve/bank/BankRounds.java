package aloof.solve.bank;

import aloof.model.Score;
import aloof.proto.AdvanceReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.BeginReply;
import aloof.proto.EntryMessage;
import aloof.proto.Question;
import aloof.proto.ShardFetch;
import aloof.proto.ShardRequest;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Histogram;
import aloof.solve.protocol.Rung;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;

/**
 * A method without rungs at a gateway. In each wave the records with the highest bounds leave, and
 * all banks search exactly for them.
 */
abstract class BankRounds extends BankPart {
  final Answerer answerer;

  /** The wave that is under way, or 0. */
  private int wave;

  /** Those that the last count has found ready to leave, in that order. */
  private List<Contender> counted = List.of();

  BankRounds(Question question, BankView view, long term, Shared shared) {
    super(question, view, term, shared);
    answerer = new Answerer(view, ring, (_, _) -> {});
  }

  /** Finds the open records with the highest bounds: about so many, if there are. */
  abstract void look(int wanted);

  /** Those that it has found and that are still open, in the list's order. */
  abstract List<Contender> found();

  /** Each record's nearest k + 1 squares in the bank, exactly. */
  abstract List<double[]> searchAtHome(List<Contender> records);

  /** Those of the counted that leave, if the hub asks for so many. */
  List<Contender> chosen(List<Contender> ready, int most) {
    return ready.subList(0, Math.min(ready.size(), most));
  }

  abstract Batch.Purpose purpose();

  /** Whether a record that has left is yet to go to this hub. */
  abstract boolean isDue(Contender one);

  @Override
  final void openShards() {
    var _ = ring.ask(_ -> true, _ -> ShardRequest.newBuilder().setFetch(ShardFetch.newBuilder()));
  }

  @Override
  void follow(long hub, BeginReply.Builder reply) {
    wave = 0;
  }

  @Override
  final AdvanceReply advance(BankRequest request, RunKey key) {
    Wave order = request.getAdvance().getWave();
    EntryMessage shared = request.getCutoff();
    if (wave != order.getNumber()) {
      start(order, shared);
      wave = order.getNumber();
    }
    List<Contender> due =
        contenders.left.stream()
            .filter(one -> !order.getCounting() && isDue(one))
            .limit(Codec.batchLimit(view.schema().size(), view.k()))
            .toList();
    if (due.isEmpty()) {
      Histogram bounds = new Histogram();
      counted.forEach(one -> bounds.add(Candidates.blurred(one.bound), 1));
      var report = WaveReport.newBuilder().setReady(bounds.toMessage());
      return AdvanceReply.newBuilder().setReport(finished(report, order, shared, found())).build();
    }
    ready(due);
    due.forEach(one -> one.step++);
    var batch =
        Batch.newBuilder()
            .setPurpose(purpose())
            .setHome(Codec.distances(Lists.transform(due, one -> one.home), true));
    return AdvanceReply.newBuilder().setBatch(sealed(new Cascade.Parcel(due, batch), key)).build();
  }

  private void start(Wave order, EntryMessage shared) {
    gate.catchUp(0);
    // What has left before goes first, so a failover lets out nothing more.
    if (order.getReleased() || gate.isOwed()) {
      counted = List.of();
    } else if (order.getCounting()) {
      look(order.getWidth());
      counted =
          found().stream()
              .filter(one -> !one.hasLeft() && one.bound >= order.getLeast())
              .filter(waitsForName(order, shared).negate())
              .limit(order.getWidth())
              .toList();
    } else {
      gate.release(chosen(counted, order.getMost()), order);
      // A score over the bound that a record left with shows a bug.
      counted.forEach(
          one -> contenders.find(one.id).ifPresent(left -> left.lower(one.bound, one.by)));
      counted = List.of();
    }
  }

  /** Searches at home for those of some records that it hasn't yet. */
  final void ready(List<Contender> records) {
    List<Contender> fresh = records.stream().filter(one -> one.step < HomeLadder.READY).toList();
    Iterator<double[]> lists =
        view.withoutSelves(Lists.transform(fresh, one -> one.id), searchAtHome(fresh)).iterator();
    for (Contender one : fresh) {
      one.home = lists.next();
      one.lower(Score.of(one.home, view.k()), Rung.EXACT);
      one.step = HomeLadder.READY;
    }
  }
}
