# Everything else on the waves

## The problem

[The waves](waves.md) found lists, but audits and `classic` still took the old drivers, and 30 or so tests failed with the waves on. Most only read the old messages ([the changes](changed-tests.md#when-the-waves-became-the-default)). The rest showed faults of the product. All figures are single runs in one JVM, on the tests' own data.

## Audits and `classic`

| Option | Ruling |
|---|---|
| Make them sources of records inside the ladder's driver | Not built. An audit must share none of the ladder's shortcuts, so every rung, lot and proof would need an exception |
| A driver of their own at the hub too | Not built. It would repeat opening, relaying, ties and certificates |
| The same hub with another rule for a wave's size, and at a gateway a common `BankPart` with one class for each method | Built |

`classic` bounds each record by all candidates, each once. The hub keeps no log, and stable names would tell a candidate's bank. So a hub names them, and after a failover of the hub or of any gateway all banks send theirs again. The old rounds repeated only that bank's part after a gateway's. The lazy exchange stays, or the baseline's bytes would flatter the ladder.

120,000 records in 6 uneven banks of 2 nodes, seed 77, top 300. The old rounds come first, and all lists were equal:

| | Records that left | Rounds | kB between sites |
|---|---|---|---|
| `classic`, `cards` | 4,498; 4,493 | 15; 15 | 11,685; 7,397 |
| `classic`, `duplicates` | 1,500; 1,500 | 5; 5 | 2,738; 2,423 |
| `classic`, `niches` | 10,803; **12,626** | 37; 43 | 29,276; 21,563 |
| Audit, `cards` | 308; 308 | 2; 2 | 2,013; 1,474 |
| Audit, `niches` | 337; 337 | 2; 2 | 2,157; 1,598 |

A guess at the bold one: the rounds held each bank to about twice its share, which spread a batch over more groups. The waves take the highest bounds of all, as published.

## The forecast

| Test | Limit | Before | What mended it |
|---|---|---|---|
| Only older neighbors | 2,500 | 3,664 | A wave's width was set before the count in which a bank began to doubt, so it still grew fourfold. It now narrows at once, to a quarter of all before: 1,069 |
| Half the cap, `timestamp` | 1,500 | 1,569 | The projection counted a record once for each candidate that covers it. It now counts it once a window |
| No time | gives up | never | A bank doubted only when a wave was full, which the level prevents. It now also does when its pace can't use the cap in time, from half an ordinary run on. It needed the change above too |

Wrong guesses on `timestamp`: narrower waves alone gave 1,566, and letting the forecast see the groups' centers too gave 1,881. The second stays, since without them it underrates what verdicts settle, and might give up a run that fits.
Narrow waves are dear, so a bank stops doubting once its sample's open records would all fit its cap and time. [One test](bugs/waves-forecast-late-in-uneven-banks.md) still failed.

## Later nights

| Fault | Before | After |
|---|---|---|
| A candidate without a proof had its score for a hint, so it wasn't recalled, and left a wave later | 201 of 223 recalled, 2 waves | All, 1 wave |
| A listed tie's hint was under its score, so it wasn't recalled | 427 of 595 recalled, and no cut-off | 527 and the cut-off, but no fewer new records |
| A proof's bound made a record's reach too short for the center that settles it, and it never looked again | 239 new records on the second night of `copies` | Under the limit of 60. Only 7 left after the recall |
| A rerun may only send its first run's records, and looked for more of those than there were, so all others climbed. The engineer of late records, a model, saw a day's rerun take 75 to 128 s for 2 to 3 | 1,339 records at the gateways after 642 | Under half as many again. Its case of 24 million was not repeated |
| A small batch went to all banks at once, with its radius from home | 980 distances a candidate in 30 banks | Under 400, since each bank gives twice its expected share |

[A small bank's near misses](bugs/waves-search-exactly-for-near-misses.md) still cost twice the exact searches, until a deep probe came back.

## Planted bugs

Ten of the old drivers' were planted in the waves, and eight failed one of the first 22 seeds. Two were not caught in 60: a candidate that counts twice as a neighbor when it is shown again, or by another hub. `PublishedTest` now has both cases.
