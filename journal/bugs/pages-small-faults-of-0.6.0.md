# Small faults of the pages in 0.6.0

**Found by** testers of the pages, models. The tests are in `CasesPageTest`, but for the exports' names.

| Fault | Cause and fix |
|---|---|
| A case's verdict was refused as unseen just after her own on one of its records | The case's etag came only by a poll. Each saved verdict now reads it again |
| A case past the shared list showed a shared rank | Its place was counted on through the own list. It now says "own 20", as a row does |
| A dropped record that was deleted was exported without its time and attributes | They were read only from the newer snapshot |
| All exports of a run had one name | It now tells the filters, but not a case's value. Her own bank's and all banks' still share one |
| A low screen with notices and a case had no rows | The table could shrink to nothing. It now keeps some rows, and its pane scrolls |
| On a phone, names under Access had two letters a line | The column had no least width |
| Outcomes left out provisional lists unsaid | It says so |
