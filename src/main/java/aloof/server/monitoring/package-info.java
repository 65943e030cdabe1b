/** How processes and clusters are: status, readiness and metrics. */
package aloof.server.monitoring;
