# The testers' scripts on 0.6.0

Each bug that testers have shown has a script, which runs real processes. Its control leaves the trigger out.
All 260 ran once on 1a084ca2, which has the last fix, 20 to 27 at a time on 32 cores.

| Scripts | Right | Their controls right |
|---|---|---|
| The 129 for bugs of 0.5.0 | 129 | 128, with the rest not ended when this was written |
| The 130 for bugs of earlier releases | 130, one of them as a copy | Not run |
| `history-K17-one-down-one-restarts` | Shows its bug, a [known issue](bugs/history-K17-one-down-one-restarts.md) that loses nothing | Not run |

The copy is of `feeds-full-holder-stops-erasure`, and adds `--accept-drift`. Its second load has values 66 times smaller than its first, which the manual has always said is refused, and which 0.5.0 let pass. [A second model](changed-tests/last-reading.md) confirmed that. Unchanged, the script can't tell.

## Earlier passes that were not right

| Commit | Script | Cause |
|---|---|---|
| 309762df | `guards-list-read-without-access-log` ended in a `KeyError` | [A fix had removed a documented field](bugs/export-gives-old-score-to-new-values.md). It is back |
| 309762df | `feeds-late-readmit-overrules-retire` couldn't tell | Its command never met the gateway that was cut off, on a machine with a load of 900 |
| d0b5d0df | `disks-handover-drops-a-committed-load` couldn't tell | No handover began within 20 s, beside a stalled disk on busy cores. That was not traced. Two repeats were right |

## Other checks on the last fix

- A cold run over the 14 files of `kdd99` committed the independent judge's list.
- Three nights of `payments` [equalled the pooled lists](what-the-fixes-cost-a-night.md), three times over.
- A fresh clone and the release archive each ran the demo.
- [Histories](history-checker-0.6.0.md#after-the-last-fix) and [seeds](seeds-of-0.6.0.md) have their own pages.
