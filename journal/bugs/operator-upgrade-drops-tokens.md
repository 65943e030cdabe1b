# An upgrade from 0.2.0 drops tokens that were issued just before a restore

**Found by** the operator tester, a model.

**Showed as** A token that 0.2.0 issued in an emptied bank, before `aloof restore`, got 401 after the upgrade.

**Cause** Each start replays the restore's last entry. 0.2.0 kept the emptied bank's tokens at that entry, and 0.3.0 drops them, since a revoked key may have issued them.

**Fix** None: this is open, and by reading no safe fix exists. Both releases write the same entry. The group's feature level at that entry hints at the writer, but not at who has replayed it since. A folder that 0.3.0 opened without raising the level, because a member was down, holds the same commands as one that it never opened. In the first the token has left the list, where nobody could revoke it, and must not come back. In the second it should work. Dropping is the safe side, and a token can be issued again. The upgrade step: under 0.2.0, revoke such tokens and issue new ones. Then members with and without a later snapshot agree too.

**Test** None, since the two cases have the same input.

**Cost** The upgrade step.
