/** What every process has around it: its config, keys, data folder, revocations and log. */
package aloof.server.process;
