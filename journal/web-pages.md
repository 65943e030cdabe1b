# Keeping users' text as text, and the API's description true

## Pages

Ids and notes come from other banks and from colleagues. The first pages had no templates: one function built
elements and turned every string into a text node, as React does [now](web-front-end.md). The content security policy allows only this server's files
and requires Trusted Types, so assigning markup throws, and the browser tests fail on any breach. The token
travels in a header and there is no cookie, which leaves nothing for a forged cross-site request to use.

The first screenshots passed every test and still had faults that only looking showed: the logarithmic plot
wasted a decade and had nine grid lines in each, long driver names doubled rows, a long id pushed the verdict out
of sight, "+233,279% over the cut-off" said nothing, the plot kept its dark colors after a switch to light, and 15
rungs pushed the banks' bytes off the screen. All were changed. One pass of axe-core 4.14 over the 11 screenshots'
states found one violation, two regions with the same name, which was removed. The browser tests now run it.

## "Since last night"

Comparing with the previous run is the obvious rule, and fails on the mornings that matter: after a corrected
load and a second run at dawn, the whole night's new records would read "still here". The baseline is instead the
newest snapshot at least 12 hours older, with the same `top` and `neighbors`, or failing that the newest earlier one.

## CSV

Spreadsheets keep 15 digits, so the id 9007199254740993 would open another customer's case. These options were
reasoned about; none was tried in a spreadsheet.

| Option | Problem |
|---|---|
| Quotes | Spreadsheets convert quoted cells too |
| `="123"` | It is itself a formula, and programs that read the file get it verbatim |
| An apostrophe before every id | Spoils short ids for no gain |
| An apostrophe before text at risk | Some spreadsheets show it. Chosen: it is inert, and one rule undoes it |

Programs get `plain-csv` or JSON, with no apostrophes.

## OpenAPI

A route is declared once, with its roles, parameters and body. The dispatcher enforces that declaration and
`/openapi.json` is generated from it. The bodies' schemas were first written by hand, in 363 lines. They now come from
the records that the handlers return, through victools' generator. That meant turning the maps behind runs and receipts into
records; the command line writes those by reflection, as Jackson's mapper would double its start-up. The tests still validate
every answer against the document, with unknown fields forbidden, and fail if an operation never succeeded. The table of
who may do what is written a second time in the tests, on purpose.
