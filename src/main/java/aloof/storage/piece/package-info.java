/** On a node: the immutable, checksummed files that hold records, and the disk beneath them. */
package aloof.storage.piece;
