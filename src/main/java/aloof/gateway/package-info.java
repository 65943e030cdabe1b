/**
 * On a bank's catalog members: the one link to the coordinators, all that leaves over it, and the
 * copy of the history.
 */
package aloof.gateway;
