# A voucher names a ring that its claim lacks

Open. `SolverPropertiesTest.equalsThePooledListOnEveryNight` failed once in two full runs with the same solver, at `VoucherWatch.check`: ring 5 of 4.

The watch keeps only the last claim that it has seen for a handle, over all banks. Our guess is that a handle was claimed again with fewer rings, and a bank vouched under the earlier claim.
Whether only the watch or also the solver then reads the wrong rings is not known.
