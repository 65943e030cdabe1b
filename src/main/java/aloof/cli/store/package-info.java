/** The commands that look after a bank's stored records and machines. */
package aloof.cli.store;
