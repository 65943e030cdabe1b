package aloof.timeline;

/**
 * One reading of the kernel's counters, all in nanoseconds.
 *
 * @param process the CPU time of the whole process
 * @param sockets the part of that in its sockets' threads
 * @param stalled for how long a thread that only sleeps has overslept
 * @param busy this and the rest are sums over the processors that the process may run on
 */
record Counters(
    long nanos,
    long process,
    long sockets,
    long stalled,
    long busy,
    long ioWait,
    long stolen,
    long idle) {

  /**
   * Divides the time since an earlier reading among the activities. The process's own part is
   * exact. The rest is divided as the processors' other time was, which also holds under a quota
   * that leaves it fewer cores than it may run on.
   */
  long[] since(Counters before, int cores) {
    double elapsed = nanos - before.nanos;
    double cpu = Math.max(0, process - before.process);
    double own = Math.min(elapsed, cpu / cores);
    double sending = own * Math.clamp((sockets - before.sockets) / Math.max(1, cpu), 0, 1);

    double others = Math.max(0, busy - before.busy - cpu);
    double disk = Math.max(0, ioWait - before.ioWait);
    double steal = Math.max(0, stolen - before.stolen);
    // Without any count, as where there is no /proc, it has waited.
    double asleep = Math.max(1, idle - before.idle);

    // A process that keeps its own cores busy oversleeps too, but then no time is left to lose.
    // Steal also makes it oversleep, so the two are not added.
    double rest = elapsed - own;
    double lost =
        Math.clamp(
            (double) (stalled - before.stalled),
            rest * (steal / (others + disk + steal + asleep)),
            rest);
    double scale = (rest - lost) / (others + disk + asleep);

    long[] spent = new long[Usage.CPU + 1];
    spent[Usage.CPU] = Math.round(cpu);
    spent[Activity.COMPUTING.place()] = Math.round(own - sending);
    spent[Activity.SENDING.place()] = Math.round(sending);
    spent[Activity.DISK.place()] = Math.round(disk * scale);
    spent[Activity.OTHER_PROGRAMS.place()] = Math.round(others * scale);
    spent[Activity.LOST_TO_HOST.place()] = Math.round(lost);
    spent[Activity.WAITING.place()] = Math.round(asleep * scale);
    return spent;
  }
}
