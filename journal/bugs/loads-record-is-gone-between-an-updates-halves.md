# A record was gone between the loads of an update's halves

Open for halves that aren't marked, and fixed for the others.

**Found by** the fixer of versioned loads and the second tester of loads, both models.

**Showed as** "1 deleted" and a list without its top record, after a file that ended with a Snowflake `DELETE` whose `METADATA$ISUPDATE` is true.
Likewise for an image from before, if its file began with another id's image from after. The next file always brought the record back.

**Cause.** A lone first half was taken for a change of the id. Any lone image from after passed for the new id, also one that the bank had long had.

**Fix.** `LoneRow` asks the bank whether a lone second half's id was in use, and only a new id can stand for a change.

- An image from before that would end a record without one is refused (`LoneImages`).
- Snowflake's updates must load across two loads, so its first half is passed over, with a note (`SplitUpdates`). The catalog notes the loads that had first halves alone, and those with new ids alone.
  A load of the other kind at that version is refused unless it holds their rows too. If two such loads overlap, the later one is judged again.

| Weighed | Why not |
|---|---|
| Refuse the first half | These updates must load across two loads |
| Only pass it over | If the id did change, the old record stays for good |
| Refuse every second half with an unknown id | That refuses sources which leave the first halves out |
| The earlier plan: stamp the half, and delete its record when a new id comes | With three files nothing shows which of the waiting ids has changed |

**Tests:** `SplitUpdatesTest`, of which six cases failed before the fix. One cuts a stream at random, and passed 600 seeds.

**Cost.** A Snowflake load with updates reads its spool twice, and looks its lone halves up. That was not timed. Loads of one version that run together can be judged and sent several times.
A file of images that is cut at both ends is refused, and so is the replay of a cut Snowflake file after later changes of its ids. An export whose filter drops the `INSERT` no longer deletes the record, unless the flag is set to false.
The note keeps 900 entries of each kind, and [the span of the rest](clients5-split-updates-keep-old-id.md). A query is read from one snapshot, so its lone halves delete as before.

**No fix is possible** for a `delete` of Delta Lake whose `insert` is in another load, or for a stream without the flag. Take a commit that deletes id 1, and one that overwrites it and whose `insert` is in a second file. Their first files can be equal to the byte, and the bank is in the same state.
The manual promises that the first kind deletes once its load is acknowledged, so the second does too. Nothing else that the loader sees differs: an export of the changes has no count of a commit's rows, and no mark of its end.
Waiting for a later version would leave a table's last deletions undone for good, and refusing would refuse every true one. The second load brings the record back, in either order. Only the user knows which files make up a commit, and can load them together. `aRecordStaysAfterAnUnmarkedFirstHalfToo` is expected to fail. Likewise, an id that is taken over from a record whose deletion is not loaded yet looks kept.
