# A folder never learned a moved gateway's host

**Found by** the tester of the fixes for folders and restores, a model, on real processes.

**Showed as** loads that went to a drill on the old host, and a feed that couldn't reach a running bank.

**Cause** If the bank is stopped for a move, no seat is handed over, and the addresses change under the same version. [Our fix](ops-feed-loads-into-drill-on-old-hosts.md) took only higher versions.

**Fix** A member's answer counts at the same version too.

**Test** `MemberFinderTest.aMemberIsFollowedToAHostThatOnlyTheConfigsName`, seen to fail.

**Cost** None.
