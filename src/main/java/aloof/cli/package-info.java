/** The commands. */
package aloof.cli;
