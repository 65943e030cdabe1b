/** Time, threads and chance behind one interface, so that the simulation can replay the product. */
package aloof.task;
