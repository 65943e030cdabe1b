/**
 * Backup of a running bank or of the ledger to a folder, and restore. A backup is one saved state
 * of the site's Raft group, with the files that this state lists. Those files never change and are
 * named by their digests, so a later backup copies only the new ones.
 */
package aloof.backup;
