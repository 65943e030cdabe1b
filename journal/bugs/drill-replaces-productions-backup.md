# A drill's backup replaces production's

**Found by** a model, by reading.

**Showed as** nothing yet. `aloof backup` of a drill into the folder that it came from would have replaced the only backup by one without tokens or revocations, and with the drill's loads.

**Cause.** The drill had the backup's stamps, and so passed for its successor.

**Fix.** A drill gets no stamps.

**Test.** `DrillTest.aDrillListsAndLoadsWithNothingButTheBanksBackup`.
