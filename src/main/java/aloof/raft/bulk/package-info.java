/** Replicated state that stays on disk: storing its files, and copying them between members. */
package aloof.raft.bulk;
