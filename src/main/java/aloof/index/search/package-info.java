/**
 * On a node: an index at one snapshot, its probes and exact searches, and the bounds on scores that
 * one index gives.
 */
package aloof.index.search;
