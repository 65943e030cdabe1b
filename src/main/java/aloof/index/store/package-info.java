/**
 * On a node: gives runs their indexes, and between runs keeps those current, in checksummed files,
 * for as long as their records last.
 */
package aloof.index.store;
