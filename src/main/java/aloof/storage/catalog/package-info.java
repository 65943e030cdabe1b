/**
 * On a bank's catalog members: which pieces make up each partition, where they belong, and which
 * positions snapshots have pinned.
 */
package aloof.storage.catalog;
