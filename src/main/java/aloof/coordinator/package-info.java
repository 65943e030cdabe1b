/** On the coordinators: leadership, the banks' links, the schedule, and the hosting of runs. */
package aloof.coordinator;
