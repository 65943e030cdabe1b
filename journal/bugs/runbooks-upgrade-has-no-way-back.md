# The upgrade's way back doesn't start

The tester of runbooks, a model, upgraded from 0.4.0, put the copied data folders back, and started 0.4.0. It refused the configs, to which a step of the upgrade had added fields.

The changelog had only the data folders copied. Its step now names the configs too. The fix is in the document alone, so only the tester's script shows it.
