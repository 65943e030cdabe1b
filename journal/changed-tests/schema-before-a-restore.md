# The simulation read the schema too early before a restore

In seed 47000373 with `restores`, a version took effect in the seconds between `LostHub`'s reading of the schema in force and the loss of the hub. The banks rightly kept that version, and the check blamed the restore.
It now reads the schema just before the loss, and compares as before. The seed passes.
A model that didn't write the change read it, and finds it as strict. A version that takes effect in the last moment before the loss could still fail the check wrongly.
