# A relocation dropped the configs' racks

**Found by** a tester, a model, that followed up others' leads.

**How it showed.** Racks were set in the configs, as the manual says for a running bank. After `aloof relocate` no config had one, and nothing said so.

**Cause.** A line without a rack was taken for the wish to have none, though no hosts file had ever named that rack.

**Fix.** That is refused, and `rack=` settles it. Keeping the rack would be a guess on a new host, and status would call a lost rack survivable on its strength. A local cluster that moves to free ports passes its configs' racks on.

**Test.** `RelocationTest.aRackThatOnlyAConfigHasIsNotDropped`. It shows the refusal, and not the local cluster's move.

**Cost.** The refusal.
