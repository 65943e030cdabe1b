/** {@code aloof bench}, which times and checks steps on a local cluster. */
package aloof.cli.bench;
