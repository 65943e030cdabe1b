/** Generated workloads, of which any machine can make any slice alone. */
package aloof.synthetic;
