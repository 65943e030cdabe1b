package aloof.solve.region;

import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import java.util.List;
import java.util.function.IntPredicate;

/** A bank's partitions in fixed sections, and a way to ask whoever answers for them. */
public interface Sections {
  int count();

  /** Sends the chosen sections one step. The replies cover each of their partitions once. */
  List<ShardReply> ask(IntPredicate chosen, ShardRequest.Builder step);

  default List<ShardReply> askAll(ShardRequest.Builder step) {
    return ask(_ -> true, step);
  }
}
