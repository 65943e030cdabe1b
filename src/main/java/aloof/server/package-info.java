/** The two kinds of process, wired to real sockets, disks and threads. */
package aloof.server;
