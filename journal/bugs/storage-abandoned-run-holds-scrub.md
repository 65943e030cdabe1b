# A run that nobody ended held a node's scrub for three minutes

**Found by** simulation seeds 930319, 930396 and 930403 at f2ad6e92: "Waited in vain for the repairs to finish". Damaged copies that nobody read stayed unnoticed, so the status counted them as sound.

**Cause** `NightWatch` held the scrub while the node had any run's state and had served a run within three minutes. A node that never hears of a run's end keeps its state, so the scrub stood still for all of the simulation's three minutes of recovery.

**Wrong guess** We also suspected the inventory that is kept while nothing changes. The seeds pass with it untouched.

**Fix** A scrub waits one minute for a silent run. It reads 8 MB/s and stops after any file, so it costs a run that wakes little. Compaction and tidying keep their three minutes. `NightWatchTest` covers it.
