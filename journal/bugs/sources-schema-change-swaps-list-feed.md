# A new order of features swapped a list's items

**Found by** the tester of sources, a model.

**Showed as** A feed had the array `[x, y]`, and appended `z` as the manual asks. Once the schema `x, z, y` took effect, the next poll of the unchanged table replaced every record with `y` and `z` swapped.

**Cause** A list has no names, and was read in whichever order was in force. That changes when the last bank gets ready, which no source can foresee. Files had the same fault.

**Fix** `ListOrders` notes in the catalog each order that the bank has taken for granted. A list is refused unless, against every one of them, features were only appended or only dropped, so that an outdated list has the wrong length. `--list-order` settles it, and must equal the schema's order.

**Test** `ListOrdersTest`, of which two cases failed before the fix.

**Other ways** The review proposed a note for each feed, which would miss files and edited queries. Keeping only the last order would miss `x, y` becoming `x, z` by way of `x, y, z`.

**Cost** After such a change every list load at that bank needs the option, for good, since any other source may still be outdated. Earlier releases left no note, so at a bank's first list any load of theirs counts as one (`anyLoadOfAnEarlierReleaseMayHaveBeenAList`, which failed before that was added). Over HTTP the names must fit the request line of 4 KiB.
