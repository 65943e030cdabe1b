# The schedule had a turn beside anyone else's

**Found by** a checker of the changed tests, a model, in `LimitWatch` and `AllowanceTest`. No release had this bug.

**Showed as** two snapshots or windows of one question that passed the allowance within 12 hours, if the operator ran one and then set a schedule. They shared the cap.

**Cause** [The schedule waited only for its own last night](guards-K20-night-loses-turn.md). Reading that rule showed two more holes. Nights that were asked for together and stayed running all had turns 12 hours later. And coordinators that called each night a long one got the next turn at once.

**Fix** The schedule waits for every turn. It takes the place of one that is no night's only if the limits would have held with that turn's runs on the allowance, and they then count against it. Turns get dates that are 12 hours apart and at most a day before their use.

One difference from 0.3.0 stays, because [a late night](guards-late-night-costs-next-night.md) needs it: a turn that is used late doesn't put off the next. By any moment, no more turns have been had than if each was used on its date, which 0.3.0 allowed. A rerun of an older night opens no new snapshot or window.

**Test** `AllowanceTest` has 0.3.0's three lines on the schedule's turn again, and `LimitWatch` its one turn for each question. In `NightsTest`: `theFirstNightTakesAnEarlierRunsTurnOnlyIfTheAllowanceCoversThatRun`, `nightsThatWereAskedForTogetherGetTheirTurnsOneByOne` and `coordinatorsThatCallEveryNightLateGainTwoTurnsAtMost`.

**Cost** If a run lets out more new records than the allowance, and a first schedule is then set for less than 12 hours later, that night has only the allowance, as in 0.3.0. So has a night whose question the auditors agreed to, after such a run by day.
