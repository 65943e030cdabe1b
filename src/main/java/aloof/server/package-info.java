/** Processes and their surroundings: config files, keys, folders, metrics and local clusters. */
package aloof.server;
