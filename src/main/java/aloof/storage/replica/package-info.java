/** On a node: serves, repairs, compacts and deletes its copies of pieces. */
package aloof.storage.replica;
