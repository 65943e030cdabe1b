# A power cut after `setup` loses a site's authority key

**Found by** the restores tester, a model.

**Showed as** After `setup authority` or `setup renew --authority` and a power cut, key files were missing, old or
empty. Repeating `setup authority` over empty files exited with 0.

**Cause** `Configs` renamed a draft without syncing it or its folder. Also, a rotation replaced the certificate and the
key in two steps, and a stop between them left a pair that doesn't fit.

**Fix** `FileSync.replace` syncs new folders, the draft and the rename. A rotation first writes the new authority beside
the old one, and the next command finishes one that was cut short. `setup authority` reads the files that it finds, and
refuses damaged ones.

**Test** `FileSyncTest` and `KeyIssuerTest` see the syncs through the flight recorder, and stop a rotation between its
files. They were not run on the old code. The tester's script passes.

**Cost** Two syncs for each key or config file.
