/**
 * Calls and streams between processes, over gRPC and mutual TLS, and the certificates that name
 * them. {@link aloof.rpc.Trust} says which certificates count, and {@link aloof.rpc.Credentials}
 * applies that to open connections.
 */
package aloof.rpc;
