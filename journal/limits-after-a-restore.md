# No limit loosens through a restore or a config

## The problem

Four faults were seen on running clusters: a cap that was reset after a backup came back as 50,000, a successor without
`disclosure_cap` let 1,253 records out under a cap of 300, revoked keys worked again, and the log forgot what had left. Each
had one cause: part of what was in force lived in a config, or only in the bank. The options below were reasoned.

## Configs

| Option | Why not |
|---|---|
| Drop `disclosure_cap`, and let only auditors set caps | A bank would run under the default until someone did |
| The strictest config ever seen, with no first one | The default is a cap too, so no config could ever set 200,000 |
| The first leader's config is logged, and later ones only tighten | Chosen. The ledger keeps it with the rest, so emptying the bank is no way round |

The default cap depends on the bank's size, so it can't be compared with a number. Where the two meet, 5,000 is taken.

## Revoked keys

Notes about people stayed in the bank, since they name them. Encrypting them needs a key that outlives all the bank's
machines, and there is none on them. A second note under a digest of the name travels like any other, and is still signed,
so the coordinators can't lock anyone out. They can test a guess of a name.

Getting notes back is not enough while a revoked auditor can be quicker. So the restored bank answers nobody until it has
linked. The price is that a restore is of no use while the coordinators are down.

## The log

The ledger must not learn which records left, so their ids are lost with the bank. The log now shows such runs with the
ledger's counts, and the ids that their lists name. Points are estimated as the other banks' candidates. An agreed question's turn is
still forgotten, within the cap.
