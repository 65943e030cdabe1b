package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.proto.AuditPlan;
import aloof.proto.BankRequest;
import aloof.proto.Invariant;
import aloof.proto.KeyOffer;
import aloof.proto.Question;
import aloof.proto.Sealed;
import aloof.solve.bank.Notary;
import aloof.solve.consortium.Outcome;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.Codec;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator can neither read candidates nor change or invent them. */
@Timeout(300)
class SealingTest {
  private static final int TOP = 40;
  private static final int K = 10;

  private final ThreadScheduler scheduler = new ThreadScheduler(2);
  private final MemoryConsortium consortium =
      new MemoryConsortium(Generator.SCHEMA, 3, 1, scheduler);
  private List<Entry> best = List.of();

  @BeforeEach
  void load() {
    consortium.generate(new Generator(Workload.named("gauss"), 5, 1200, 3, false));
    consortium.cap = Long.MAX_VALUE;
    best = SolverPropertiesTest.pooled(consortium, Generator.SCHEMA, K).subList(0, TOP);
  }

  @AfterEach
  void stop() {
    scheduler.close();
  }

  private static Question.Builder question() {
    return Question.newBuilder().setTop(TOP).setNeighbors(K);
  }

  private void assertRight(Question.Method method) {
    if (method == Question.Method.SCORE) {
      Entry first = best.getFirst();
      assertEquals(
          new Outcome.Scored(List.of(first.score())),
          consortium.score(first.bank(), List.of(first.id()), K).outcome());
      return;
    }
    var question = question().setMethod(method);
    if (method == Question.Method.AUDIT) {
      AuditPlan.Builder plan = question.getAuditBuilder().setSample(50);
      best.forEach(entry -> plan.addSuspects(entry.toMessage()));
    }
    assertEquals(best, consortium.run(question).list());
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC", "AUDIT", "SCORE"})
  void theCoordinatorsTrafficHasNoValueAndNoDigestOfAny(Question.Method method) {
    List<ByteString> traffic = new CopyOnWriteArrayList<>();
    List<ByteString> opened = new CopyOnWriteArrayList<>();
    consortium.listener =
        (request, reply) -> {
          traffic.add(request.toByteString().concat(reply.toByteString()));
          opened.add(
              consortium.gateway(reply.getBank()).sealedValues(request, reply).toByteString());
        };
    // The second time, the ladder's candidates come as hints.
    assertRight(method);
    assertRight(method);
    Set<Long> telltales = telltales();
    assertFalse(holdsAny(ByteString.copyFrom(traffic), telltales));
    assertTrue(holdsAny(ByteString.copyFrom(opened), telltales), "The search can find values");
  }

  /** Each record's digest, each of its values as a float64, and each two as float32s. */
  private Set<Long> telltales() {
    Set<Long> telltales = new HashSet<>();
    for (var record : SolverPropertiesTest.records(consortium, Generator.SCHEMA)) {
      double[] point = record.point();
      telltales.add(Candidates.print(point));
      for (int f = 0; f < point.length; f++) {
        telltales.add(Double.doubleToLongBits(point[f]));
        ByteBuffer pair = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        pair.putFloat((float) point[f]).putFloat((float) point[(f + 1) % point.length]);
        telltales.add(pair.getLong(0));
      }
    }
    return telltales;
  }

  private static boolean holdsAny(ByteString bytes, Set<Long> telltales) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    return IntStream.rangeClosed(0, bytes.size() - Long.BYTES)
        .anyMatch(at -> telltales.contains(buffer.getLong(at)));
  }

  private void tamper(Predicate<BankRequest> which, Consumer<BankRequest.Builder> change) {
    consortium.steerer =
        request -> {
          BankRequest.Builder changed = request.toBuilder();
          if (which.test(request)) {
            change.accept(changed);
          }
          return changed.build();
        };
  }

  private void assertCaught(Question.Method method) {
    assertEquals(
        Invariant.SEAL_BROKEN,
        assertThrows(BrokenInvariant.class, () -> assertRight(method)).invariant());
  }

  private void assertCaughtInAnInquiry(Consumer<Sealed.Builder> change) {
    tamper(BankRequest::hasInquire, request -> change.accept(sealedIn(request)));
    assertCaught(Question.Method.LADDER);
  }

  private static Sealed.Builder sealedIn(BankRequest.Builder request) {
    return request.getInquireBuilder().getInquiriesBuilder(0).getSealedBuilder();
  }

  private static ByteString flipped(ByteString bytes, int at) {
    byte[] changed = bytes.toByteArray();
    changed[Math.floorMod(at, changed.length)] ^= 1;
    return ByteString.copyFrom(changed);
  }

  @Test
  void aChangedBatchFailsTheRun() {
    for (int at : new int[] {0, 40, -1}) {
      assertCaughtInAnInquiry(batch -> batch.setValues(flipped(batch.getValues(), at)));
    }
    assertCaughtInAnInquiry(batch -> batch.setValues(batch.getValues().substring(0, 5)));
    assertCaughtInAnInquiry(batch -> batch.setCount(batch.getCount() + 1));
    assertCaughtInAnInquiry(batch -> batch.clearValues());
    tamper(
        BankRequest::hasInquire,
        request -> {
          Sealed.Builder batch = sealedIn(request);
          batch.setValues(flipped(batch.getValues(), 40));
        });
    assertCaught(Question.Method.SCORE);
  }

  @Test
  void anEarlierRunsBatchFailsTheRun() {
    List<Sealed> earlier = new CopyOnWriteArrayList<>();
    consortium.listener =
        (_, reply) -> {
          if (reply.hasAdvance()) {
            earlier.add(reply.getAdvance().getBatch().getSealed());
          }
        };
    assertRight(Question.Method.SCORE);
    tamper(
        BankRequest::hasInquire,
        request -> sealedIn(request).clear().mergeFrom(earlier.getFirst()));
    assertCaught(Question.Method.SCORE);

    // The very batch that the same question has sent before.
    Map<Integer, Sealed> bySize = new ConcurrentHashMap<>();
    tamper(
        BankRequest::hasInquire,
        request ->
            request
                .getInquire()
                .getInquiriesList()
                .forEach(one -> bySize.put(one.getRadiiCount(), one.getSealed())));
    var _ = consortium.run(question().setCold(true)).list();
    tamper(
        BankRequest::hasInquire,
        request -> {
          var first = request.getInquireBuilder().getInquiriesBuilder(0);
          first.setSealed(bySize.getOrDefault(first.getRadiiCount(), first.getSealed()));
        });
    assertEquals(
        Invariant.SEAL_BROKEN,
        assertThrows(BrokenInvariant.class, () -> consortium.run(question().setCold(true)))
            .invariant());
  }

  @Test
  void aBankMeasuresNoPointThatComesInTheOpen() {
    var chosen = Codec.points(List.of(new double[Generator.FEATURES]));
    tamper(BankRequest::hasInquire, request -> sealedIn(request).setValues(chosen.toByteString()));
    assertCaught(Question.Method.SCORE);
    assertCaught(Question.Method.LADDER);
  }

  @Test
  void aChangedGrantOrAnOfferOfSmallOrderFailsTheRun() {
    tamper(
        request -> request.getKeys().getGrant().hasGiver(),
        request -> {
          var grant = request.getKeysBuilder().getGrantBuilder();
          grant.setKey(flipped(grant.getKey(), 20));
        });
    assertCaught(Question.Method.LADDER);
    tamper(
        request -> request.getKeys().getOffersCount() > 0,
        request ->
            request.getKeysBuilder().getOffersBuilder(0).setKey(ByteString.copyFrom(new byte[32])));
    assertCaught(Question.Method.LADDER);
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "SCORE"})
  void aBankNeitherGivesNorTakesAKeyThatItsNotaryRejects(Question.Method method) {
    consortium.notaries =
        _ ->
            new Notary() {
              @Override
              public KeyOffer sign(KeyOffer offer) {
                return offer;
              }

              @Override
              public boolean accepts(KeyOffer offer) {
                return false;
              }
            };
    // Only this bank is so strict. In a score it is the giver for one owner, and a taker for
    // another.
    consortium.failOver(0);
    for (String owner : List.of("bank-01", "bank-02")) {
      Entry own =
          best.stream().filter(entry -> entry.bank().equals(owner)).findFirst().orElseThrow();
      var result =
          method == Question.Method.SCORE
              ? consortium.score(owner, List.of(own.id()), K)
              : consortium.run(question());
      String reason = assertInstanceOf(Outcome.OutOfReach.class, result.outcome()).reason();
      assertTrue(reason.startsWith("bank-01 doesn't share the run's key with bank-0"), reason);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LADDER", "CLASSIC"})
  void aGatewayThatTakesOverGetsTheKeyFromAnother(Question.Method method) {
    for (int bank = 0; bank < 3; bank++) {
      int failing = bank;
      AtomicBoolean failed = new AtomicBoolean();
      consortium.listener =
          (_, reply) -> {
            if (Replies.found(reply).findAny().isPresent() && !failed.getAndSet(true)) {
              consortium.failOver(failing);
            }
          };
      assertRight(method);
      assertTrue(failed.get());
    }
  }

  @Test
  void aScoreBeginsAgainWhenAGatewayHasTakenOver() {
    AtomicInteger disclosures = new AtomicInteger();
    consortium.listener =
        (_, reply) -> {
          if (reply.hasAdvance() && disclosures.incrementAndGet() == 1) {
            IntStream.range(0, 3).forEach(consortium::failOver);
          }
        };
    assertRight(Question.Method.SCORE);
    assertEquals(2, disclosures.get());
  }
}
