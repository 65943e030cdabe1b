/**
 * On the leading coordinator: chooses candidates among the banks' offers, scores them and keeps the
 * cut-off. {@link RunSolver} leads the rounds, over the {@link Exchange}. {@link Batches} says how
 * many records each bank discloses, {@link CandidateLadder} takes each to its verdict, and {@link
 * Standings} keeps the best scores and asks for their ids. The certified list is the {@link
 * Outcome}, which {@code aloof.coordinator.RunDriver} commits to the ledger.
 */
package aloof.solve.coordinator;
