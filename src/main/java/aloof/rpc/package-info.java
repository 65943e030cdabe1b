/**
 * Calls and streams between processes, as {@link aloof.rpc.Frame}s over mutual TLS, and the
 * certificates that name them. {@link aloof.rpc.Trust} says which certificates count, and {@link
 * aloof.rpc.Credentials} applies that to open connections.
 */
package aloof.rpc;
