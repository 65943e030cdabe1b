/**
 * Records where the time of loads and runs goes. A solver tells {@link aloof.timeline.Marks} at the
 * machines and a {@link aloof.timeline.RunClock} at the coordinator. Nothing here decides anything.
 */
package aloof.timeline;
