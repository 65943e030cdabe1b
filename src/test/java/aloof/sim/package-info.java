/**
 * The simulation. A seed builds up to four banks of up to five machines, and three coordinators,
 * from the production classes in one thread, and plays storms of faults while clients work.
 *
 * <p>Faults are kills, pauses, wrong clocks, partitions, lost, late and repeated messages, deposed
 * leaders, torn writes, full disks, flipped bits, and wiped or old disks. Whole banks are restored,
 * moved or copied.
 *
 * <p>The promises and the policy's limits are checked after every event, against pooled brute
 * force. Within three minutes of a storm all work must end without help, and a new run commit.
 * {@link PlantedBugs} shows that the checks work, and rare bugs get a {@link Scene}.
 *
 * <p>Ratis, sockets, TLS, real files, the readers and the HTTP server are not in it, and its Raft
 * members vote at once after a restart. It finds no data race, and its data never fills a piece, a
 * message or the heap.
 *
 * <p>To stay replayable, simulated code takes time, threads and chance from its scheduler alone,
 * and never blocks under a lock. Nothing may depend on the order of {@code Set.of} or {@code
 * Map.of}, identity hashes, or the rounding of {@code reduceLanes(ADD)}. {@link SimulationTest}
 * compares all events with those of a second JVM.
 */
package aloof.sim;
