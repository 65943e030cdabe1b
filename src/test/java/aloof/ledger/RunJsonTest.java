package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.RunRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RunJsonTest {
  private static JsonNode json(RunRecord.Builder run, boolean textIds, Entry... list) {
    return JsonMapper.shared()
        .readTree(RunJson.text(RunJson.of(new RunResult(run.build(), List.of(list), textIds))));
  }

  @Test
  void idsAndScoresKeepEveryBit() {
    var committed = RunRecord.newBuilder().setStatus(RunRecord.Status.COMMITTED);
    double score = Math.nextUp(0.1);
    JsonNode line =
        json(committed, false, new Entry("b", RecordId.of(9007199254740993L), score))
            .at("/outliers/0");
    assertEquals("9007199254740993", line.get("id").stringValue());
    assertEquals(score, line.get("score").doubleValue());
    String text = "\"<é>\n";
    assertEquals(
        text,
        json(committed, true, new Entry("b", RecordId.of(text), 1))
            .at("/outliers/0/id")
            .stringValue());
  }

  @Test
  void anIncompleteRunHasItsTrafficAndNoOutliers() {
    var run = RunRecord.newBuilder().setStatus(RunRecord.Status.INCOMPLETE).setReason("Late.");
    run.addWaitingFor("b").getTallyBuilder().setReplicationBytes(1);
    run.getTallyBuilder().addBanksBuilder().setBytesSent(1L << 32).setBytesReceived(2);
    JsonNode json = json(run, false);
    assertEquals("incomplete", json.get("status").stringValue());
    assertEquals("b", json.at("/waitingFor/0").stringValue());
    assertEquals((1L << 32) + 3, json.get("crossSiteBytes").longValue());
    assertFalse(json.has("outliers"));
  }
}
