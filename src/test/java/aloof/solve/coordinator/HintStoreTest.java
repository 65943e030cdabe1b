package aloof.solve.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Question;
import aloof.task.ThreadScheduler;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HintStoreTest {
  @Test
  void aNewLeaderTakesItsFloorFromACommittedListUnlessTheRunIsCold() {
    List<Entry> list =
        IntStream.range(0, 1000)
            .mapToObj(
                rank ->
                    new Entry(
                        "bank", new RecordId(ByteString.copyFromUtf8("" + rank)), 1999 - rank))
            .toList();
    var question =
        Question.newBuilder().setTop(1000).setNeighbors(50).setMethod(Question.Method.LADDER);
    HintStore store = new HintStore(new ThreadScheduler(1));
    assertEquals(980, store.recall(question.build(), () -> list).floor());
    assertEquals(0, store.recall(question.build(), List::of).floor());
    question.getWindowBuilder().setSince(1);
    assertEquals(875, store.recall(question.build(), () -> list).floor());
    assertEquals(0, store.recall(question.setCold(true).build(), () -> list).floor());
  }
}
