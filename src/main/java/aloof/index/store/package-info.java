/** On a node: keeps the indexes of its partitions from one run to the next. */
package aloof.index.store;
