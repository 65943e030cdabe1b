# A small run takes in an overlapping large run's bytes

**Found by** the core tester, a model.

**Showed as** four runs at once that together reported 1.08 times what a bank's socket had received. A run of about
15,000 bytes reported 198,364.

**Cause** All bytes that no whole message explained were split equally, also those of a large message that was still
arriving. A share could therefore fall again, and the coordinator keeps the highest figure that it has heard.

**Fix** `ByteShares` deals each byte once, after it has moved, and takes none back. While runs overlap, each gets only
its own messages. A link's other bytes wait for the run that is left alone, since a receiver can't tell TLS from the start
of a message. A bank drops them, because it may see another run left alone than the coordinator does. Replication has no
messages of a run, and is still split equally. Making the old shares merely never fall would have kept the sum at one
end, but left the large run's bytes with the small one.

**Test** `LinkMeterTest.aMessageThatIsStillArrivingCountsForNoOtherRun` failed before the fix. The tester's script passes.

**Cost** Of runs that overlap, the last carries the others' TLS and heartbeats on the banks' links. What has gathered
for it is not saved, so a failover during an overlap loses that.
