# A load's expiry ignored its time zone

**Found by** the tester of clients, a model.

**Showed as** `ingest --time-zone Asia/Tokyo --expire-before 2026-10-01` expired that day's first nine hours.

**Cause** The date was read in UTC, unlike the rows' times.

**Fix** It begins in the load's `--time-zone`.

**Test** `StoreCommandsTest.aWaitingLoaderTakesWhatIsDeliveredAndThenExpires` now loads in Tokyo's zone. Only the tester's script was seen to fail before the fix.

**Cost** West of UTC, such a job expires up to 12 hours more than it did.
