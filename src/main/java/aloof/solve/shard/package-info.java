/**
 * On a node: bounds its records' scores and answers searches. {@link NodeSolver} takes every
 * request, and {@link NodeRun} hands it to a shard or {@linkplain Spread spreads} it. A record
 * starts in {@link HomeBounds}, which hands it to the gateway if it stays open. {@link
 * ShardSearches} measures the distances that open records and candidates need.
 */
package aloof.solve.shard;
