package aloof.server;

import aloof.model.Refusal;
import aloof.model.Schema;
import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A consortium to set up.
 *
 * @param machines in order; the first three of a bank become its gateways
 * @param local whether all run on this machine, listening on loopback only
 * @param recordTraffic whether gateways keep a copy of every cross-site message
 */
public record ConsortiumPlan(
    Schema schema,
    List<Machine> machines,
    boolean local,
    OptionalLong disclosureCap,
    boolean recordTraffic) {
  private static final int MAX_LOCAL_NODES = 1000;

  /**
   * One process's place. It takes three ports in a row: for peers, for metrics and for HTTPS.
   *
   * @param bank empty for a coordinator
   */
  public record Machine(String bank, String host, int port) {
    static final int PORTS = 3;

    String address() {
      return HostAndPort.fromParts(host, port).toString();
    }

    int metricsPort() {
      return port + 1;
    }

    int httpsPort() {
      return port + 2;
    }
  }

  public ConsortiumPlan {
    machines = List.copyOf(machines);
    if (disclosureCap.orElse(0) < 0) {
      throw new Refusal("A disclosure cap can't be negative.");
    }
  }

  /** Three coordinators and the banks bank-01, bank-02, ... on free loopback ports. */
  public static ConsortiumPlan local(
      Schema schema, int banks, int nodes, OptionalLong disclosureCap, boolean recordTraffic) {
    if (banks < 1 || nodes < 1 || (long) banks * nodes > MAX_LOCAL_NODES) {
      throw new Refusal("A local cluster has at least 1 bank of 1 node, and at most 1,000 nodes.");
    }
    List<String> sites = new ArrayList<>(List.of("", "", ""));
    for (int node = 0; node < banks * nodes; node++) {
      sites.add("bank-%02d".formatted(node / nodes + 1));
    }
    return new ConsortiumPlan(schema, FreePorts.place(sites), true, disclosureCap, recordTraffic);
  }
}
