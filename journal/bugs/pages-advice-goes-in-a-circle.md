# A member's advice went in a circle

**Found by** the pages tester, a model.

**Showed as** a run that ended at the allowance and advised a smaller top, which the banks then declined, advising the first top again.

**Cause** `Advice` told a member what only the operator may do. It also told a run that had named no snapshot to leave its snapshot out.

**Fix** A member is sent to the operator. A standing question on a new snapshot can only be declined for a window that has not ended, and is told so.

**Test** `AdviceTest`.
Both of its new cases fail with the old advice.

**Cost** None.
