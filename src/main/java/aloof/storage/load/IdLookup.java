package aloof.storage.load;

import aloof.proto.CatalogUpdate;
import aloof.proto.JudgeRequest;
import aloof.proto.StoredId;
import aloof.proto.VersionRules;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.piece.Version;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks a bank's nodes what they have under some ids, without any of its values. */
final class IdLookup {
  /**
   * @param version that of the row for whose sake it is asked
   */
  record Id(long key, byte @Nullable [] text, Version version) {}

  private final JudgeRequest question;
  private final Fanout fanout;

  /**
   * @param attributes those of which the answers tell
   */
  IdLookup(
      VersionRules rules,
      List<String> attributes,
      CatalogUpdate state,
      BankCaller peers,
      Scheduler scheduler) {
    question =
        JudgeRequest.newBuilder()
            .setRules(rules)
            .setLookup(JudgeRequest.Lookup.newBuilder().addAllAttributes(attributes))
            .setMinPosition(state.getHead().getPosition())
            .setHistory(state.getHead().getHistory())
            .build();
    fanout = new Fanout(Target.following(state, peers, scheduler), peers, scheduler);
  }

  /** In the order of the ids. */
  List<StoredId> ask(int partition, List<Id> ids) {
    List<StoredId> stored = new ArrayList<>();
    for (List<Id> part : Lists.partition(ids, VersionedLoad.REQUEST_ROWS)) {
      var request = question.toBuilder().setPartition(partition);
      for (Id id : part) {
        request.addKeys(id.key()).addVersions(id.version().high()).addVersions(id.version().low());
        if (id.text() != null) {
          request.addTexts(ByteString.copyFrom(id.text()));
        }
      }
      var answers =
          fanout.insist(List.of(partition), Map.of(), BankCalls.JUDGE, (_, _) -> request.build());
      stored.addAll(answers.getFirst().reply().getStoredList());
    }
    return stored;
  }
}
