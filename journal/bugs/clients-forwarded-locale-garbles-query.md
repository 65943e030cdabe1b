# A missing locale garbled a query

**Found by** the tester of clients, a model.

**Showed as** With `LC_TIME` set to a locale that was not installed, `delete --query "… <> 'gültig'"` deleted all 500 records, and not 3.

**Cause** The JVM falls back to ASCII if any part of the locale is missing. The launcher looked only at `LC_CTYPE`'s encoding.

**Fix** The launcher sets `C.UTF-8` whenever `locale` complains. Any argument that still has an undecodable byte is refused.

**Test** `LauncherTest.anArgumentIsReadWholeBesideAMissingLocaleOrRefused`, which failed before the fix.

**Cost** No argument can hold U+FFFD.
