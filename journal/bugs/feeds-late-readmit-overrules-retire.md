# A late readmission overruled a retirement

**Found by** the feeds tester, a model.

**Showed as:** `machines --retire` said that a machine could be switched off, while a late copy of
an earlier `--readmit` had made it active again.

**Cause:** Neither command named the state that its sender had seen, and the wait didn't look at the
machine's state again.

**Fix:** Both carry the settings' version, like the keep rule. `MachinesCommand` also checks that
the machine is still retired before it says so; that check has no test.

**Test:** `LateCommandTest.aLateReadmissionDoesNotOverruleARetirement` and
`aLateRetirementDoesNotOverruleAReadmission`. Written with the fix, and seen to fail with it
switched off.

**Cost:** One more read. The command needs feature level 4, so it waits until all of a bank's
members are upgraded.
