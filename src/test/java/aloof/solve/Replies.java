package aloof.solve;

import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Distances;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads a bank's replies. */
public final class Replies {
  private Replies() {}

  /** The places in the run's disclosure log of the candidates that a reply brings. */
  public static List<Integer> tokens(BankReply reply) {
    return reply.getAdvance().getBatch().getTokensList();
  }

  /** What it has found for the candidates that it was asked about. */
  public static Stream<Distances> found(BankReply reply) {
    return reply.getAnswers().getAnswersList().stream();
  }

  /** Counts the candidates that leave because of their hints. */
  public static final class Recalled implements BiConsumer<BankRequest, BankReply> {
    private final Map<String, Integer> byBank = new ConcurrentHashMap<>();

    @Override
    public void accept(BankRequest request, BankReply reply) {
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
