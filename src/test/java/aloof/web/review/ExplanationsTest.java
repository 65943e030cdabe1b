package aloof.web.review;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Pseudonyms;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.Explanation;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExplanationsTest {
  private static final RecordId ID = RecordId.of(1);
  private static final Duration SEARCH = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess member = simulation.process("member");
  private final Explanations explanations = new Explanations(this::explain, member);
  private boolean failing;
  private int searches;
  private Explanations.OwnIds own = new Explanations.OwnIds(Pseudonyms.NONE, true);

  private List<Explanation> explain(Question question, List<RecordId> ids) {
    searches++;
    member.sleep(SEARCH);
    if (failing) {
      throw new Unavailable("A node is down.");
    }
    return ids.stream().map(id -> Explanation.newBuilder().setId(id.bytes()).build()).toList();
  }

  /** Reads as the list does, and checks that it took no time. */
  private Explanations.Found read(long run) {
    return read(run, 1);
  }

  private Explanations.Found read(long run, long snapshot) {
    RunRecord list =
        RunRecord.newBuilder()
            .setQuestion(Question.newBuilder().setRun(run).setSnapshot(snapshot))
            .build();
    var found =
        member.fork("read", () -> explanations.ofList(list, own, () -> List.of(ID), Duration.ZERO));
    assertTrue(simulation.runUntil(found::isDone, Duration.ofSeconds(1)));
    return found.join();
  }

  @Test
  void readersNeverWaitAndRerunsShareOneSearch() {
    assertEquals(Explanations.State.PENDING, read(1).state());
    assertEquals(Explanations.State.PENDING, read(1).state());
    simulation.runFor(SEARCH.multipliedBy(2));
    assertTrue(read(2).byId().containsKey(ID));
    assertEquals(1, searches);
  }

  @Test
  void manyOpenListsAreSearchedOnceEachAndFourAtATime() {
    int lists = 16;
    for (int turn = 1; turn <= lists / 4; turn++) {
      for (int poll = 0; poll < 3; poll++) {
        LongStream.rangeClosed(1, lists).forEach(run -> read(run, run));
      }
      simulation.runFor(SEARCH.plusSeconds(1));
      assertEquals(4 * turn, searches);
    }
    assertTrue(LongStream.rangeClosed(1, lists).allMatch(run -> read(run, run).ready()));
    assertEquals(lists, searches);
  }

  @Test
  void anOwnListThatHasComeBackIsSearchedFor() {
    read(1);
    simulation.runFor(SEARCH.multipliedBy(2));
    own = new Explanations.OwnIds(Pseudonyms.NONE, false);
    assertEquals(Explanations.State.PENDING, read(1).state());
  }

  @Test
  void aFailedSearchIsReportedAndLaterTriedAgain() {
    failing = true;
    read(1);
    simulation.runFor(SEARCH.plusSeconds(1));
    assertEquals("A node is down.", read(1).reason());
    failing = false;
    simulation.runFor(Duration.ofMinutes(1));
    read(1);
    simulation.runFor(SEARCH.plusSeconds(1));
    assertTrue(read(1).ready());
  }
}
