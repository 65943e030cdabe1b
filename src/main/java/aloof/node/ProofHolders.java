package aloof.node;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.ProofReply;
import aloof.proto.ProofRequest;
import aloof.rpc.Network;
import aloof.solve.proof.ProofStore;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Placement;
import aloof.storage.replica.CatalogCache;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The nodes that keep a partition's proofs are those that keep its records. */
record ProofHolders(CatalogCache catalog, Network network) implements ProofStore.Holders {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Override
  public List<String> of(int partition) {
    Placement placement = catalog.view().placement();
    return partition < placement.partitions()
        ? Lists.transform(placement.holders(partition), BankMachine::getName)
        : List.of();
  }

  @Override
  public CompletableFuture<ProofReply> call(String node, ProofRequest request) {
    return catalog
        .view()
        .placement()
        .machine(node)
        .filter(_ -> !catalog.down().contains(node))
        .map(machine -> network.call(machine.getAddress(), BankCalls.PROOFS, request, TIMEOUT))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new Unavailable("The machine " + node + " is down.")));
  }
}
