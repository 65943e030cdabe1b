# A member's cold run cost the night

**Found by** the guards tester, a model.

**Showed as** a night that ended at the cap, after a member's cold run had dropped every bank's leases.

**Cause** The rule for routine runs ignored `cold`.

**Fix** A cold run is not routine, so banks decline it by default and say to leave that out.

**Test** `PolicyTest.byDefaultAMembersRunMayNotBeCold`, which failed before the fix.

**Cost** A member's cold run needs `--member-runs any` at every bank.
