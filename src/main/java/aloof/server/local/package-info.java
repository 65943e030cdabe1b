/** A whole consortium on one machine. */
package aloof.server.local;
