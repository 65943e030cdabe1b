# A night that is made up late can cost the next

Open for a bank without the spare night, which is off after an upgrade from 0.4.0 or earlier. [The spare or a grant](../night-accounts.md) gives the next night its cap.

**Found by** the fix of [three caps in 13 hours](nights-three-caps-in-13-hours.md).

**Shows as** a night with only what a make-up in the 12 hours before it has left of the cap. The same holds after a night that began that late, and for [a schedule that was moved](nights-schedule-moved-close-has-no-turn.md).

**No safe fix exists.** Such a bank has agreed to one cap in 12 hours. Two lists that together need more new records than a cap can't both come within 12 hours, whatever the rules, so one must fail or wait:

| Rule | Outcome |
|---|---|
| The later night gets a cap, or an upgrade turns the spare on | More leaves than the auditors agreed to |
| A late make-up gets only the allowance | It loses that list, also where the cap has room for both, as it mostly has |
| The later night waits | For up to 12 hours, past its deadline of 6, and no run knows beforehand that the rest is too little |
| The later night tries the rest, and is made up | As built. Its failure names the time from which it has a cap, which is early enough for the night after |

**Tests** `NightsTest.alsoWithoutTheSpareNight`, expected to fail. `aNightThatAMakeUpHasCostIsMadeUpInTimeForTheNext` shows that the loss doesn't repeat.
