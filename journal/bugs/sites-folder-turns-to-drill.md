# A folder still turned to a drill on retired hosts

**Found by** the tester of the fixes for folders and restores, a model, on real processes.

**Showed as** loads with exit 0 that production's lists lacked, and a backup that was replaced by the drill's. It took a renewed key, a read-only folder, or one command while production was down.

**Cause** [Our fix](ops-feed-loads-into-drill-on-old-hosts.md) went by what the folder remembered, and else by the most answers.

**Fix** `cluster.conf` names the site's place. An answer from another place counts for nothing, and that address is not called. [One that gave no answer still is](last-drill-on-retired-hosts.md).

**Test** `MemberFinderTest.oneAtAnotherPlaceOnlyOnceTheFolderIsWrittenForIt` and `aNewFolderIsNotOutvotedByADrillOnMostOfItsHosts`, seen to fail.

**Cost** After a move to another place each key's folder must be written anew. The failing command says so.
