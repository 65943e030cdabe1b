/**
 * A replicated log as its users see it. Each bank's catalog members share one, and so do the
 * coordinators.
 */
package aloof.raft;
