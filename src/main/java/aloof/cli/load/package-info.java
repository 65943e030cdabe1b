/** The commands that load, delete and generate records, and draft their schema. */
package aloof.cli.load;
