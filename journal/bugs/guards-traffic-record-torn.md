# A full disk tears the traffic record, and the gateway no longer starts

**Found by** the guards tester, a model.

**Showed as** After the file's disk was full for three seconds, `aloof traffic` could read 4% of it, and the next start
exited with 1.

**Cause** A failed write left half a message, and later ones went behind it. Only a start mended the file, and only a
torn end.

**Fix** A failed write is cut off at once. If the file's length is not what the last write left, its unreadable rest is
moved to `FILE.damaged-N` first, so no byte is thrown away. A fault at the start is logged, and nothing crosses until
the file can be written. Messages behind a tear that an earlier release made are kept, but not decoded.

**Test** Two tests in `TrafficRecordTest` failed before the fix. The tester's script passes.

**Cost** None that users notice. The record is still not synced for each message.
