# Narrow windows dated a record to the millisecond

**Found by** the limits tester, a model.

**Showed as** the event time of a listed record after 27 runs of the operator, although the bank's allowance was 0.

**Cause** A record that had left was free under any window, and a bank joined every run of the operator.

**Fix** With an allowance of 0, a bank declines a window whose ends aren't on a quarter of an hour, unless it is a scheduled run's. Charging such windows to the allowance was dropped: a run that ends at a limit tells what is in its window too. It is still open under any other allowance, the default included, and through a schedule that the operator changes again and again.

**Test** `PolicyTest.withNoAllowanceOnlyANightsWindowMayBeFinerThanAQuarterOfAnHour`.

**Cost** Such a bank needs rounded windows. The link has a new code for the rule.
