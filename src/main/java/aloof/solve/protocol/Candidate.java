package aloof.solve.protocol;

import aloof.model.RecordId;
import aloof.proto.Candidates;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.IntStream;

/** A record that has left its bank, with its scaled values. */
public record Candidate(Key key, double[] point) {
  /** Names a record across banks. */
  public record Key(String bank, RecordId id) {}

  public static Candidates.Builder names(List<Candidate> candidates) {
    var message = Candidates.newBuilder();
    candidates.forEach(
        candidate -> message.addBanks(candidate.key.bank).addIds(candidate.key.id.bytes()));
    return message;
  }

  public static Candidates toMessage(List<Candidate> candidates) {
    return names(candidates)
        .setPoints(Codec.points(Lists.transform(candidates, Candidate::point)))
        .build();
  }

  public static Key key(Candidates message, int place) {
    return new Key(message.getBanks(place), new RecordId(message.getIds(place)));
  }

  public static List<Candidate> from(Candidates message) {
    List<double[]> points = Codec.points(message.getPoints(), message.getIdsCount());
    return IntStream.range(0, points.size())
        .mapToObj(i -> new Candidate(key(message, i), points.get(i)))
        .toList();
  }
}
