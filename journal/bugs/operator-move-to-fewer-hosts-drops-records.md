# A move to fewer hosts drops records

Open, and without a test. The tester of the operator's tools, a model, showed it at 9b6bd42f.

Kind: loss (acknowledged records are on no machine of the live copy, and the whole copy is shut out for good). Plain use: the runbook as written, and no fault. No wrong list commits, and the files survive while the old disks do.

Steps: load 30,000 records into a bank of eight. Stop it, `relocate` to three hosts with name=, start them with their data folders, `banks --take-over north`, and retire the other five.

Expected: `relocate` or the take-over refuses, since the machines that are left out hold all three copies of some partitions.

Got: `relocate` gives no warning, and the take-over prints `linked` without --give-up. Each --retire ends with "The copying goes on". 6 of 80 partitions have no copy, the bank is DOWN, and every run is incomplete.

By the placement, leaving out three machines can be enough.

Cause: server/setup/Relocation.java:105, :118 asks only that one Raft member stays. The take-over compares receipts in the catalog (gateway/Reporter.java:102), and never looks at whether the pieces came along.

Showed: 2 of 2 tries. The control is right.
