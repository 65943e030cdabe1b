/** The {@code aloof} command. Its subcommands are in the packages below. */
package aloof.cli;
