package aloof.solve.gateway;

import aloof.model.RecordId;
import aloof.proto.Measure;
import aloof.proto.News;
import aloof.solve.protocol.CandidateLog;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Offer;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One coordinator's log of candidates as far as it has arrived, and where each lies in the
 * gateway's own. A coordinator that takes over sends some of the same records again. The bank's own
 * are known by their tokens. Others have no name here, so they are matched by their values: equal
 * records are interchangeable, and no more of them count as neighbors than one coordinator has
 * sent.
 */
final class Attempt {
  private final CandidateLog heard;
  private final CandidateLog log;
  private final List<Integer> places = new ArrayList<>();
  private final Map<ByteString, Integer> own = new HashMap<>();

  /** The places of earlier attempts' foreign candidates that this one hasn't sent yet. */
  private final Map<List<Double>, Deque<Integer>> earlier = new HashMap<>();

  private int verdicts;

  // The coordinator's latest request, and what its latest survey was offered.
  long serial;
  int round;
  List<Offer> offered = List.of();

  /** No other attempt may add to the gateway's log from now on. */
  Attempt(long number, CandidateLog log) {
    this.log = log;
    heard = new CandidateLog(number);
    for (int place = 0; place < log.end().candidates(); place++) {
      CandidateLog.Candidate candidate = log.get(place);
      if (candidate.own()) {
        own.put(candidate.name(), place);
      } else {
        earlier
            .computeIfAbsent(Doubles.asList(candidate.point()), _ -> new ArrayDeque<>(1))
            .add(place);
      }
    }
  }

  long number() {
    return heard.attempt();
  }

  CandidateLog.Cursor end() {
    return heard.end();
  }

  /** Returns false if the news leaves a gap. {@code ids} turns a token into its record's id. */
  boolean read(News news, Function<ByteString, RecordId> ids) {
    if (!heard.append(news)) {
      return false;
    }
    while (places.size() < heard.end().candidates()) {
      places.add(place(heard.get(places.size()), ids));
    }
    for (; verdicts < heard.end().verdicts(); verdicts++) {
      CandidateLog.Verdict verdict = heard.verdict(verdicts);
      log.judge(places.get(verdict.place()), verdict.bound());
    }
    return true;
  }

  private int place(CandidateLog.Candidate candidate, Function<ByteString, RecordId> ids) {
    if (candidate.own()) {
      return own.computeIfAbsent(
          ids.apply(candidate.name()).bytes(),
          id ->
              log.add(
                  new CandidateLog.Candidate(
                      candidate.point(), candidate.salt(), CandidateLog.OWN, id)));
    }
    Deque<Integer> same = earlier.isEmpty() ? null : earlier.get(Doubles.asList(candidate.point()));
    return same == null || same.isEmpty() ? log.add(candidate) : same.remove();
  }

  /** The same request about places in the gateway's log. */
  Measure translate(Measure measure) {
    int[] ours =
        Arrays.stream(Codec.places(measure.getCandidatesList())).map(places::get).toArray();
    return measure.toBuilder().clearCandidates().addAllCandidates(Codec.differences(ours)).build();
  }

  /** The values of one of the bank's own candidates, if they have come back yet. */
  Optional<double[]> point(RecordId id) {
    return Optional.ofNullable(own.get(id.bytes())).map(place -> log.get(place).point());
  }

  /** How many other banks' candidates have arrived, in all attempts. */
  long foreign() {
    return (long) log.end().candidates() - own.size();
  }

  /** The points of the candidates that came after the last one with a verdict. */
  List<double[]> unjudged() {
    int from =
        verdicts == 0
            ? 0
            : 1
                + IntStream.range(0, verdicts)
                    .map(v -> heard.verdict(v).place())
                    .max()
                    .orElseThrow();
    return IntStream.range(from, places.size())
        .mapToObj(place -> heard.get(place).point())
        .toList();
  }
}
