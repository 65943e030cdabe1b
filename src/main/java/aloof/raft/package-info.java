/**
 * Replicated logs on Apache Ratis. Each bank's catalog members share one, and so do the
 * coordinators.
 */
package aloof.raft;
