# A mended line of the hosts file kept a moved bank down

**Found by** the tester of [the fix for copied folders](tools-copied-folders-capture-production.md), a model.

**Showed as** a bank that never formed its group on new hosts, after `aloof setup site` had first been given one wrong address.

**Cause** Our first fix. Its map from old addresses to new ones was written only at a move of the whole site, so it kept the wrong address.

**Fix** The map is gone. Members are found by their names in the config, which every `aloof setup site` brings up to date.

**Test** `SetupTest.alsoAfterALineOfTheHostsFileWasMended`, written with the fix, fails if only a folder's first start at a place goes by the config. The tester's script passes.

**Cost** None.
