/** Holding a seat in a site's Raft group, and passing it to another process. */
package aloof.server.succession;
