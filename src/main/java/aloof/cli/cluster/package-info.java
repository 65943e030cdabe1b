/** The commands that set up, start, check and back up clusters. */
package aloof.cli.cluster;
