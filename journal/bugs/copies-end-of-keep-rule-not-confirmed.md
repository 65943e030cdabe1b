# The end of a keep rule was acknowledged without a link

**Found by** the copies tester, a model.

**Showed as** exit 0 from `expire --off`, and records that the old rule expired after a restore.

**Cause.** The command confirmed only `--before`. The tester's build was from just before the mend.

**Fix.** It confirms the receipt of the rule's last change, also on a repeat.

**Test.** `UnlinkedLoadTest`.

**Cost.** Changing the rule needs the link.
