/** Options, formats and exit codes that commands share. */
package aloof.cli.common;
