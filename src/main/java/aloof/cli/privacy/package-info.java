/** The commands for what may leave a bank, what has left it, and who may read. */
package aloof.cli.privacy;
