/** A cluster's folder: planning it, writing its configs, and issuing and revoking its keys. */
package aloof.server.setup;
