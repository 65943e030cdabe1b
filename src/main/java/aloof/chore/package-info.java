/** When a node's background work may run: between nights, or once it has waited long enough. */
package aloof.chore;
