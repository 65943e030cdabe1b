/**
 * On the leading coordinator: the {@link Hub} sizes the waves, a {@link Broker} for each bank
 * relays its batches and merges the answers, and {@link Standings} keeps the best scores. The
 * certified list is the {@link Outcome}, which {@code aloof.coordinator.RunDriver} commits.
 */
package aloof.solve.consortium;
