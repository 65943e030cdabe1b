/** The replicated log on Apache Ratis: a member's folder, votes, snapshots and backups. */
package aloof.raft.ratis;
