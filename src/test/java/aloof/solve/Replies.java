package aloof.solve;

import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Distances;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads a bank's replies, whichever steps a run takes. */
public final class Replies {
  private Replies() {}

  /** The places in the run's disclosure log of the candidates that a reply brings. */
  public static List<Integer> tokens(BankReply reply) {
    return reply.hasDisclose()
        ? Lists.transform(
            reply.getDisclose().getTokensList(), token -> token.asReadOnlyByteBuffer().getInt())
        : reply.getAdvance().getBatch().getTokensList();
  }

  /** What it has found for the candidates that it was asked about. */
  public static Stream<Distances> found(BankReply reply) {
    return reply.hasMeasure()
        ? Stream.of(reply.getMeasure())
        : reply.getAnswers().getAnswersList().stream();
  }

  /** Counts the candidates that leave because of their hints. */
  public static final class Recalled implements BiConsumer<BankRequest, BankReply> {
    private final Map<String, Integer> byBank = new ConcurrentHashMap<>();

    @Override
    public void accept(BankRequest request, BankReply reply) {
      byBank.merge(reply.getBank(), reply.getDisclose().getHintsCount(), Integer::sum);
      if (request.getAdvance().getWave().hasRecall()) {
        byBank.merge(
            reply.getBank(), reply.getAdvance().getBatch().getTrail().getLength(), Math::max);
      }
    }

    /** Those since the last call. */
    public int take() {
      int count = byBank.values().stream().mapToInt(Integer::intValue).sum();
      byBank.clear();
      return count;
    }
  }
}
