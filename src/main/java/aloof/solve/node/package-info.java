/** On a node: bounds its records' scores and answers searches. */
package aloof.solve.node;
