# Rebuilding the pages

## The problem

Trials of the first pages found about two dozen faults, of four kinds. Views redrew their elements by hand, so input and
clicks were lost. Each view handled its own requests, so there were no timeouts, one shared error line, and saves that
failed with their refresh. State lived in closures, so nothing had a link. And nothing checked the fields that a view read.

| Kind | What removes it |
|---|---|
| Lost elements | React keeps them. Drafts live outside the views, in the tab's storage |
| Untrue states | TanStack Query holds each answer with its error and age, and caches nothing off screen. One component shows them. Changes are separate objects with their own errors |
| No links | Filters, page and open record are only in the address |
| Unchecked fields | `call('GET /v1/runs/{run}', ...)` is typed from the running server's `/openapi.json` |

## Building without Node.js

A clone must build with a JDK and Maven alone.

| Option | Result |
|---|---|
| Commit the bundle | Not tried. No build time, but a 380 KB generated file in every change to a page |
| `frontend-maven-plugin` | Not tried. It downloads Node.js from outside Maven Central |
| esbuild's own binaries through mvnpm, 4 MB | Only `linux-x64` resolved. The three other platforms did not |
| `esbuild-maven-plugin` | Read, not run. It has few options, and 1.0 depends on the same jar as the next row |
| The jar of all binaries behind that plugin, 82 MB, and libraries as WebJars, run by 25 lines of Ant | Chosen. 1.1 and 1.7 s of cold builds of 21 and 23 s, on a busy machine. Run on Linux x64 only |

The WebJars decided the library: React 19.3 and TanStack's adapter for it are both there. Preact would have needed its
compatibility layer under that adapter. The script is 379 KB, 126 KB gzipped. `tsc` reads the types of the same unpacked
WebJars, so no library's version is written twice.

## Judging

- A verdict key saves and does not move on. Moving on would save a key, but a note typed a moment later would land on the
  next record. Reasoned, not tried with analysts.
- Saves don't hold up the next key. With 1.5 s added to each request, seven keys typed at once give three right verdicts.
  Keys are dropped only while the next record has to be fetched, since they would judge the wrong one.
- The page never sends the revision of a colleague's verdict by itself. It could have, as it polls, but then a verdict that
  arrived a moment before the key would count as seen.

## Another gateway

Staying in the tab and calling another gateway across origins would need CORS and a wider `connect-src`, and a reload would
still hang. Passing the token in the address would put it in the browser's history. So a new tab opens at the other gateway
and gets the state by `postMessage`. Gateways learn each other's origins, and who has which record open, by asking each
other once a second while somebody looks: as Raft commands those would be a write for each key press.

Requests time out after a silence and not after a total time, so a slow link is not called a hang.

## What tests and looking found

| Found by | Fault |
|---|---|
| Screenshots | Three drivers wrapped to three lines at 1024 px, and the footer to two. At 900 px the verdict column was out of sight. Tall screens had an empty panel |
| axe-core | The buttons for the next record had labels that differed from their text |
| Browser tests | Undoing a first verdict lost its note. A view that wrote its place into the address could overwrite a login link before it was read |
| Reading | Silently cancelling a query that has no data yet looked able to leave it loading for good. Typing F in the verdict filter's menu would have judged the open record |
