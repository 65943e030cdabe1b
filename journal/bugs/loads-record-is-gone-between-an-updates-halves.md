# A record is gone between the loads of an update's halves

Open. **Found by** the fixer of versioned loads and the second tester of loads, both models, by reading.

**Steps.** Load a Snowflake `DELETE` whose `METADATA$ISUPDATE` is true, or the `delete` of a Delta Lake overwrite, and its `INSERT` in a later load. A snapshot in between lacks the record.
The same holds for an image from before, if its file also has another id's lone image from after at that version. The second load always brings the record back.

**Cause.** The first load can't tell whether the update has changed the id. For Delta's row it can't even tell that there is an update.

| Weighed | Why not |
|---|---|
| Refuse the first half | These updates must load across two loads |
| Pass it over | If the id did change, the old record stays for good |
| Pass it over, and refuse a second half with an unknown id | That refuses sources which leave the images from before out |

**Planned fix.** Keep such a half as a stamp that leaves the record alone, and delete the record once a later load shows a new id at that version. Delta's `delete` would stay as it is.

**Test:** `ChangeFileTest.theRecordStaysBetweenTheLoadsOfSuchAnUpdatesHalves`, which is expected to fail.
