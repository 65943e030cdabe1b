# The trial's driver

## The problem

Two shell scripts ran trials. One knew only the old workloads, and the other left each night's timing to whoever called it: two of our trials lost a night to a mistake in such a call.
Neither used the schedule, and in the last trial 7.8 s of a night went to polling for the last load and starting a command. With an aim of 16 s, that can't stay in the figure.

## Starting the night by the schedule

The schedule lists yesterday by the wall clock, once a day, and a feed's day can't be taken back. A trial needs six nights of 2010 within an hour.

| Option | Verdict |
|---|---|
| Another time zone for each night | All zones span three dates, and their midnights don't fit the data |
| Moving every process's clock by a preloaded library | One more thing to install, in the way of every timed call. A day's jump also makes all daily chores due at once. Not built |
| A run that waits for feeds by itself | It would time a path that no operator uses. Not built |
| **A lag in the schedule** | `--lag-days` is two lines of calendar arithmetic, and serves banks whose feeds always come late. The driver sets the schedule anew before each night |

A bank with many loaders needs someone to say that its day is complete. Its last machine reads the receipts ten times a second once its own load is over, and then says so. That is a part of the timed night.
On one host the run was requested about 0.1 s after the last feed, on each of six nights.

## Other choices

- **Steps go by the clock.** A command can take half a minute to reach 1,000 machines, so each step takes its time as an argument. The table says how late the latest loader began.
- **Python's standard library,** since the steps need JSON, HTTPS and `/proc`, and a JVM's start on each machine would disturb the night. A short command [takes 1.4 CPU seconds](a-days-load.md).
- **Days are generated beforehand.** One takes 3 s of a core, and would lengthen the time that all machines must be given to get ready.
- **The banks' timelines and own lists come over HTTP.** A command for each of 50 banks and two lists would keep the operator's one core busy past the next delivery.
- **Servers log their waves,** and `waves` merges those lines by time. The timeline's phases are too coarse to say which step a run waited for.
- **A check names the night's window.** A bare question has the newest night's, which once left an older night's list unchecked.
- **A meter of its own** beside each process reads `/proc` twice a second. It checks the timeline, and still speaks when a process was killed. In two local runs the timeline gave the mean node 21 and 18% of its cores, and the meter 21 and 17%. A report keeps its samples ever further apart after each step's start, with the peaks between them.
