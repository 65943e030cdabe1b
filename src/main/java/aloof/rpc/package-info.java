/**
 * Calls and streams between processes, over gRPC and mutual TLS, and the certificates that name
 * them.
 */
package aloof.rpc;
