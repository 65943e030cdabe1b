/** Assembles one machine of a bank from its storage and its solver. */
package aloof.node;
