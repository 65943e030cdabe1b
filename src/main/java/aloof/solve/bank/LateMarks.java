package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.TimeWindows;
import aloof.proto.Lateness;
import aloof.proto.Question;
import aloof.proto.ShardFetch;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which of a bank's listed records are late, and how many it has in all. */
final class LateMarks {
  private final String bank;
  private final Set<ByteString> ids = new HashSet<>();
  private final Lateness.Builder counts = Lateness.newBuilder();

  /** Asks the nodes, if the question takes late records in. */
  LateMarks(BankView view, Question question, List<Entry> shared, List<Entry> own) {
    bank = view.bank();
    if (!TimeWindows.takesLate(question.getWindow())) {
      return;
    }
    var fetch = ShardFetch.newBuilder().setOnlyLate(true);
    Stream.concat(shared.stream(), own.stream())
        .filter(entry -> entry.bank().equals(bank))
        .distinct()
        .forEach(entry -> fetch.addIds(entry.id().bytes()));
    for (ShardReply reply : view.shards().askAll(ShardRequest.newBuilder().setFetch(fetch))) {
      Lateness more = reply.getItems().getLateness();
      ids.addAll(reply.getItems().getIdsList());
      counts
          .setRecords(counts.getRecords() + more.getRecords())
          .setLaterRecords(counts.getLaterRecords() + more.getLaterRecords());
    }
  }

  Lateness of(List<Entry> shared) {
    return counts.clone().addAllPlaces(placesIn(shared)).build();
  }

  List<Integer> placesIn(List<Entry> list) {
    return IntStream.range(0, list.size())
        .filter(i -> list.get(i).bank().equals(bank) && ids.contains(list.get(i).id().bytes()))
        .boxed()
        .toList();
  }
}
