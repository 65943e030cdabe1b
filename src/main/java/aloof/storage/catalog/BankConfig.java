package aloof.storage.catalog;

import aloof.model.Schema;
import java.util.List;
import java.util.SortedMap;

/**
 * What every node of a bank is told at its start.
 *
 * @param nodes the founding nodes' addresses by name. Their number fixes the partitions at the
 *     bank's very first start. Any other node joins by being started.
 * @param members the addresses of the nodes that hold the catalog
 */
public record BankConfig(
    String bank, Schema schema, SortedMap<String, String> nodes, List<String> members) {}
