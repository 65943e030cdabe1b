# The testers' scripts on 0.6.0

Each bug that testers showed in 0.5.0 has a script, which runs real processes. Its control leaves the trigger out.
They ran on a6c16962, four to six at a time on eight cores of a busy machine.

| Scripts | Right | Their controls right |
|---|---|---|
| The 30 worst | 30 | 30 |
| The other 99 | 98 | 98 |

The one left, `runbooks-upgrade-has-no-way-back`, had not been given its build of 0.4.0. With that, it and its control were right on 79e36b74.

Not run yet: these scripts on later commits, and the 131 others, which are for the bugs of earlier releases.
