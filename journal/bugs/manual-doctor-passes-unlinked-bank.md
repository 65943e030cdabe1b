# `doctor` passes a machine that can never link

The tester of the manual, a model, ran `aloof doctor` behind a firewall that dropped all packets to the coordinators. It exited with 0.

Every unreachable peer was only a warning, since machines start in any order. A host that refuses the connection still is. One that is silent or rejects the handshake now fails,
and so do a key that anyone can read, a disk with under 1 GiB, and a data folder in memory, unless it is a local cluster's.
Failing on every warning would have failed the first machine of each deployment.

Test: `DoctorTest`. A peer whose host is switched off now fails too, and a firewall that answers with a reset still only warns.
