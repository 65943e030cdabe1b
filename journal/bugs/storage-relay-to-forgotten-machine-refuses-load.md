# A load was refused with "This bank has no machine"

**Found by** simulation seed 930203 at f2ad6e92.

**Cause** All members had lost their disks, and a load still used the lost layout. It asked a node to pass a piece on to a machine that the new catalog didn't know. The node threw a refusal, which reached the client as if its request were at fault.

**Fix** Such a relay counts as unanswered, like one to a machine that is down, and the sender decides what follows. `PieceServiceTest` covers it.
