# The leads on the API, the clients and the manual

Testers and reviewers of 0.5.0, all models, left these without a script. "Earlier" means that another fix of 0.6.0 had covered it. Outcomes without a test are from reading the code.
Leads on [loads](leads-of-loads.md), [nights](leads-about-nights.md) and [restores](leads-about-restores.md) have their own tables.

| Lead | Outcome |
|---|---|
| **The API and sign-in** | |
| A gateway's expired certificate gets an upload 400 | [Fixed](bugs/gateways-certificate-refuses-an-upload.md) |
| A key's folder makes its first calls before it knows the revocations | Fixed earlier |
| A key named `BANK-auditor` passes the token gate | [Fixed earlier](bugs/api-key-named-aloof-backup-skips-gate.md), and for [one that 0.5.0 gave out](bugs/old-key-keeps-folders-rights.md) |
| A loader's key reads the own list and has records scored | [Fixed earlier](bugs/chase-loader-key-reads-own-list.md) |
| A lost own list is left out without a word, or stays hidden once it is back | [Fixed earlier](bugs/api-restored-own-list-stays-hidden.md) |
| Folders from before a bank's first link have their key dated anew | [Fixed](bugs/put-back-dates-key-anew.md) |
| Python's `delete` takes no options, and takes bytes | [Fixed earlier](bugs/public-client-cannot-delete-verbatim-ids.md) |
| A corrected, dropped record is exported with its old score and new values | [Fixed](bugs/export-gives-old-score-to-new-values.md) |
| A record that has left the shared list, and is still on the bank's own, is exported with a `bank_rank` and no score of this run | So it is, and it is meant. Its `score` is the earlier list's, as for any dropped record. Without a filter, `dropped` is about the shared list, and `bank_rank` is its true place in this run's own list. With the bank as the filter it is listed, with this run's score. `ListsTest.withoutAFilterOnlyTheSharedListsAreCompared` checks both |
| `v%61lue=` reaches the access log, which also notes an export that never was | [Fixed earlier](bugs/api-access-log-takes-encoded-value.md) |
| A formula after a semicolon | [Fixed](bugs/formula-after-a-semicolon.md) |
| 500 for an incomplete question | [Fixed](bugs/incomplete-question-gets-500.md) |
| An ID token for another client, or from the future | [Fixed earlier](bugs/sign-in-takes-other-clients-token.md) |
| Nested groups and a login in the user info | [Fixed](bugs/sign-in-misses-nested-groups.md) |
| Verdicts near their limits, and uploads near 1 GiB | Not run |
| A panel lacks its attributes with no sign | [Fixed earlier](bugs/pages-panel-lacks-attributes.md) |
| An unfiltered export lacks the own list | [Meant](bugs/api-cases-omit-own-list.md). Its new and dropped records were wrong, and are [fixed](bugs/clients3-own-list-hides-dropped-and-new.md) |
| A verdict is answered with a colleague's | [Fixed earlier](bugs/chase-verdict-answer-has-anothers-revision.md) |
| 412 for the expiry of a replaced row; a replay after a new order; an undo during a versioned load | [All](bugs/replay-expiry-of-a-replaced-row-refuses-upload.md) [fixed](bugs/replay-reordered-features-take-a-replay-again.md) [earlier](bugs/replay-undo-during-versioned-load-drops-rows.md) |
| An upload's repeat is "aborted" beside its first try | [Fixed earlier](bugs/replay-refused-undo-aborts-a-valid-one.md), unless that try is refused for its rows |
| "There is no run" during a restore | [Fixed earlier](bugs/run-under-way-at-restore-is-denied.md) |
| "Needs feature level 2" in a bank that never ran an older release | No wrong answer. A group raises its level once it has heard all members, and the message names those that it waits for |
| **The Python client** | |
| Years 1 and 9999 under pandas 2; a proxy's 408 or 3xx as `Refused` | Fixed earlier |
| A column of mixed types | [Fixed](bugs/python-mixed-column-is-no-aloof-error.md) |
| `run` meets 404 at a lagging gateway | [Fixed](bugs/python-started-run-is-refused.md) |
| `cached_property` across a fork | [Fixed](bugs/python-schema-lock-across-a-fork.md) |
| The manual's `run(top=200)` is declined | The example asks the standing question now |
| **Commands** | |
| A pseudonym that begins with `-h` | [Fixed](bugs/id-taken-for-an-option.md) |
| Numbers to be typed back are in the shell's locale | [Fixed earlier](bugs/public-arabic-locale-makes-no-cluster.md) |
| Padded or cut card numbers; other marks for "not deleted" | [Fixed](bugs/sources-formula-guarded-card-ids-leak.md) [earlier](bugs/sources-zero-date-deletes-live-rows.md) |
| `__debezium_unavailable_value` as an attribute; stray files in a backup's `pieces` | [Both](bugs/loads-debezium-placeholder-joins-cases.md) [fixed](bugs/backup-hidden-file-stops-the-next.md) |
| One future date moves a replay | [Fixed](bugs/future-date-moves-a-replay.md) |
| The dated report lacks two columns | [Fixed](bugs/dated-report-lacks-two-settings.md) |
| `setup add` puts aloof's HTTPS certificate back | [Fixed](bugs/added-node-loses-own-https-certificate.md) |
| A repeat of `setup site` keeps `record_traffic` | Not changed. A repeat keeps the proxy and the cap too, and a forgotten option should end no record. What kept a bank away is [fixed](bugs/manual-record-traffic-keeps-bank-away.md) |
| `doctor` sends no hello, so a bank that is refused after the handshake passes | [Fixed](bugs/doctor-passes-a-refused-bank.md) |
| `doctor` advises firewalls to a bank that is not admitted | Fixed earlier: it names the admission too |
| `doctor` dates all certificates by the node's own | Fixed: the HTTPS certificate counts too. `DoctorTest`, failed first |
| `schema --agree` prints "Yet to agree" of the bank that just has | Fixed: it printed the ledger's word, which comes a moment later. `SchemaClientTest` |
| `audit` counts unknown suspects as checked | The message no longer counts them, and says that unknown ones were skipped. A true count would let the operator probe for ids. No test |
| `generate --bank` drops other banks' lines from `planted.txt` | Fixed. `GeneratedFilesTest`, failed first |
| `bench --deadline 500ms` becomes `0s`; the help of its `--disclosure-cap` | Fixed, without a test |
| Netty's warning on a host with only loopback | Fixed by a flag in the launcher, without a test |
| The alert for a surge fires on a first night, or for an emptied gateway | Fixed: it follows the highest gateway, and spares a bank that had let nothing out a day before. Under `promtool test rules` the old rule fired in both cases, and the new one only for a true surge. CI has no such test |
| `aloof policy` counts more records than have ever left | No fault. A record counts again once it is new, as privacy.md says |
| "Using incubator modules" | No fix: the JVM prints it for any command that has the vector module |
| **The manual** | |
| The first load in changes.md lacks `--time-column` | Fixed earlier |
| Step 5 of deployment.md; the notice of expiry; a new bank's agreements; `--proxy`; ids twice in `scores`; `abandoned`; the keep rule in `loads`; a receipt's sum; `aloof runs` at a bank; the alerts' groups; questions that differ in `per-bank` | Rewritten |

## The 41 contradictions between the documents and the brief

| Kind | Which | Outcome |
|---|---|---|
| One page was wrong or too short (26) | Counts and settings that leave; the restart of a Raft member; who holds the history; three or five members, twice; shared ids; a bare question; the 5 s; a query under a used key; a watermark's rules; an update's images; a take-over after a restore; growth; banks of one or two nodes; exit 1; the receipt and card numbers; the format table; candidates in a node's memory; a single score's bank, and its cap; a rotated authority; `bench`'s allowance; proofs under a schedule; the two kinds of verdict; the access log, twice | Rewritten |
| The same, on what an answer holds (5) | Replaced verdicts; 503; `outliers()`; `judge` and `Refused`; ids that leave | Rewritten |
| No contradiction (2) | The index's five and ten minutes, within storage.md's ten; a deadline that counts from the end of a wait that the operator chose | Not changed |
| aloof departs from the brief, and the manual says so (8) | Provisional lists; data without a long tail; the largest bank shown; an accepted loss; ties by pseudonym; reruns under the allowance; what the ledger holds of a bank, twice | Open as stated limits. The README's promises were not reworded to fit |
