/** Who holds each seat of a Raft group, how that spreads, and the calls between the holders. */
package aloof.raft.membership;
