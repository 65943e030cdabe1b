/**
 * Decides which steps of the ladder are worth taking, on nodes and on the coordinator. It has no
 * I/O, and no choice made here can change a list: every step only tightens a bound.
 */
package aloof.solve.plan;
