package aloof.solve.consortium;

import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.Advance;
import aloof.proto.AdvanceReply;
import aloof.proto.BankRequest;
import aloof.proto.Begin;
import aloof.proto.BeginReply;
import aloof.proto.EntryMessage;
import aloof.proto.Identify;
import aloof.proto.Question;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.proto.Wave;
import aloof.proto.WaveReport;
import aloof.solve.proof.Confirmations;
import aloof.solve.proof.WitnessCounts;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Nodes;
import aloof.solve.protocol.RunScheduler;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A run's banks, and the steps that the {@link Hub} takes with all of them side by side. */
final class Participants {
  private static final Duration POLL = Duration.ofMillis(200);

  private final Question question;
  private final Calls calls;
  private final RunKeeper keeper;
  private final RunScheduler scheduler;

  /** Hears whom a step waits for. */
  private final Consumer<List<String>> awaiting;

  private List<BeginReply> banks = List.of();
  private List<Broker> brokers = List.of();

  Participants(
      Question question,
      Calls calls,
      RunKeeper keeper,
      Consumer<List<String>> awaiting,
      RunScheduler scheduler) {
    this.question = question;
    this.calls = calls;
    this.keeper = keeper;
    this.awaiting = awaiting;
    this.scheduler = scheduler;
  }

  /** Returns once every bank has opened the snapshot. All other steps come after it. */
  void open() {
    banks = withAll(bank -> begin(bank, Begin.newBuilder()));
    int k = question.getNeighbors();
    Relay relay = new Relay(calls, Codec.batchLimit(banks.getFirst().getFeatures(), k), scheduler);
    Claims claims = new Claims(question, scheduler);
    brokers =
        IntStream.range(0, banks.size())
            .mapToObj(bank -> new Broker(bank, k, banks, relay, claims, scheduler))
            .toList();
  }

  /** The shared list's, in proportion to the records that it can hold. */
  double[] places() {
    return banks.stream().mapToDouble(bank -> question.getTop() * listableShare(bank)).toArray();
  }

  private double listableShare(BeginReply bank) {
    return (double) bank.getListable() / (double) Math.max(1, total(BeginReply::getListable));
  }

  Broker broker(int bank) {
    return brokers.get(bank);
  }

  /** Whether any bank began with proofs that it hadn't checked. */
  boolean isUnchecked() {
    return banks.stream().anyMatch(BeginReply::getUnchecked);
  }

  private BeginReply begin(int bank, Begin.Builder begin) {
    begin.setLogged(Math.toIntExact(keeper.logged(calls.names.get(bank))));
    return calls.ask(bank, BankRequest.newBuilder().setBegin(begin)).getBegin();
  }

  long total(ToLongFunction<BeginReply> count) {
    return banks.stream().mapToLong(count).sum();
  }

  long count(ToLongFunction<Broker> count) {
    return brokers.stream().mapToLong(count).sum();
  }

  /**
   * Adds up the banks' live witnesses, page by page, and tells each which of its proofs hold.
   * Returns their number.
   */
  long checkProofs() {
    long holding = 0;
    long next = 0;
    do {
      var vouch = Vouch.newBuilder().setAfter(next).build();
      List<Vouchers> byBank =
          withAll(bank -> calls.ask(bank, BankRequest.newBuilder().setVouch(vouch)).getVouchers());
      Vouchers all = WitnessCounts.sum(byBank, question.getNeighbors());
      next = all.getMore() ? WitnessCounts.last(all) : 0;
      var proven = new Confirmations(all, question.getNeighbors());
      holding += proven.holding();
      var _ =
          withAll(
              bank ->
                  calls.ask(
                      bank,
                      BankRequest.newBuilder()
                          .setConfirm(proven.of(byBank.get(bank)).setLast(!all.getMore()))));
    } while (next != 0);

    return holding;
  }

  /** Serves one bank's batches until it has ended the wave. */
  WaveReport drive(int bank, Wave.Builder wave, EntryMessage cutoff) {
    BeginReply own = banks.get(bank);
    wave.setShare((double) own.getNeighborhood() / (double) total(BeginReply::getNeighborhood))
        .setListableShare(listableShare(own))
        .setForeignSections((int) total(BeginReply::getSections) - own.getSections());
    Broker broker = broker(bank);
    return broker.during(() -> serve(broker, wave, cutoff));
  }

  private WaveReport serve(Broker broker, Wave.Builder wave, EntryMessage cutoff) {
    Advance.Builder advance = Advance.newBuilder();
    while (true) {
      AdvanceReply reply =
          calls.ask(broker.bank, told(cutoff).setAdvance(advance.setWave(wave))).getAdvance();
      if (reply.hasReport()) {
        return reply.getReport();
      }
      if (reply.hasBatch()) {

        wave.setReleased(true);
        advance = broker.serve(reply.getBatch());
      } else if (question.getMethod() == Question.Method.CLASSIC) {
        throw new Unavailable("A gateway has taken over, and needs all candidates again.");
      } else {
        var _ = begin(broker.bank, broker.recap());
        advance = Advance.newBuilder();
      }
    }
  }

  private static BankRequest.Builder told(EntryMessage cutoff) {
    return BankRequest.newBuilder().setCutoff(cutoff);
  }

  /** A bank hears of the cut-off with the request for the ids that tie it. */
  List<RecordId> identify(List<Standings.Scored> scored, double score) {
    ListMultimap<Integer, Standings.Scored> byBank =
        Multimaps.index(scored, Standings.Scored::bank);
    EntryMessage cutoff = EntryMessage.newBuilder().setScore(score).build();
    List<Iterator<ByteString>> ids =
        withAll(
            bank -> {
              var tokens =
                  Identify.newBuilder()
                      .addAllTokens(Lists.transform(byBank.get(bank), Standings.Scored::token));
              return tokens.getTokensCount() == 0
                  ? Collections.emptyIterator()
                  : calls
                      .ask(bank, told(cutoff).setIdentify(tokens))
                      .getIdentify()
                      .getIdsList()
                      .iterator();
            });
    return scored.stream().map(one -> new RecordId(ids.get(one.bank()).next())).toList();
  }

  /** Does a task for each bank, side by side. The first failure ends the wait. */
  <T> List<T> withAll(IntFunction<T> task) {
    List<CompletableFuture<T>> tasks =
        IntStream.range(0, calls.names.size())
            .mapToObj(bank -> scheduler.fork("serve a bank", () -> task.apply(bank)))
            .toList();
    CompletableFuture<Void> all = Nodes.allOrFirstFailure(tasks);
    await(all);
    scheduler.join(all);
    return tasks.stream().map(scheduler::join).toList();
  }

  void await(CompletableFuture<?> end) {
    do {
      awaiting.accept(calls.awaited());
      if (keeper.stopped()) {
        throw new Unavailable("The run has stopped.");
      }
    } while (!scheduler.await(end, POLL));
  }
}
