package aloof.solve;

import aloof.proto.ProofReply;
import aloof.proto.ProofRequest;
import aloof.solve.proof.ProofStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** No holders of proofs, and a count of how often they were looked for. */
final class CountedHolders implements ProofStore.Holders {
  final AtomicInteger looks = new AtomicInteger();

  @Override
  public List<String> of(int partition) {
    looks.incrementAndGet();
    return NONE.of(partition);
  }

  @Override
  public CompletableFuture<ProofReply> call(String node, ProofRequest request) {
    return NONE.call(node, request);
  }
}
