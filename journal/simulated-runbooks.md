# The runbooks in the simulation

**Problem.** No seed ran `aloof token resume`, `aloof restore --ledger --from-banks` or a take-over with `--give-up`. Each had a directed test, but never met what another command had left.

| Option | Verdict |
|---|---|
| Add them to the plain seeds | Not built. Only three in ten of those have a disaster, so few would give two commands in a row |
| A kind of trial in which every seed follows runbooks | Chosen: `.ci/simulate 0 160 4 runbooks` |

Before each storm, it draws one to three of those commands, drills, relocations and confirmations. The plain seeds' disasters follow.
The hub is lost in mid-run or while a list is handed out, and half of the rebuilds read the banks in a storm.

The rebuild, the token store, the gate and the check of a token are the product's. The command line is left out, and the model of Raft saves and installs the state.
It installs only in a calm, and no loader works while the hub is lost. Sessions and given-out keys are not simulated.

## Planted bugs

`RunbookSimulationTest` plants each. The seeds change with the code.

| Bug | Caught by | Seed |
|---|---|---|
| A rebuild reads only the first bank | The ledger lacks a list that a gateway has shown | 6 |
| `--give-up` with any position gives up all | One position less must be refused | 0 |
| A load that is given up stops no run | A bank that is behind pins a snapshot | 4 |
| `token resume --revoke` revokes nothing | A gateway honors a revoked token | 3 |
| The gate opens without a link or a word | A gateway honors a token too early | 0 |

## Bugs in the product

Each test failed first. Only the last was seen on real processes.

| Bug | Found by | Fix | Test |
|---|---|---|---|
| `--take-over` without `--copy` made a waiting drill the live copy, if the one that was meant had only just been told to wait, or had not dialed a new leader | Seeds. Of the first 40, four let another copy speak, and two were refused for another copy's loads | It listens for up to 5 s while such a copy may be missing, and then asks for a name | `TakeOverTest` |
| After a rebuild, a bank that had ever been restored was `CLOSED` until another take-over | Seeds. Ten of the first 60 hung, and the three that we traced had this cause | The rebuild keeps the incarnation that was linked | `LostHubTest` |
| A rebuild read a deposed gateway's copy, and lacked a list that its bank had received | Reading, while writing the check | The gateway catches up first | `LostHubTest` |
| A rebuild read a bank's old machines, if they dialed before its live ones | The same | The coordinator listens for 4 s, and reads the copy with the highest revision | `LostHubTest` |
| A restored ledger ended its doubt of a bank that was put back, so lists could lack an acknowledged load. The last member to start had found two voters and left the new history to them, but then led and reported first | Two cases of `FenceTest`, after another change dealt them anew | The bank also counts as restarted while no gateway's token gate is open. `token resume` begins a new history before it opens one | Those, and `LostHubTest` |
| For ten seconds after a restore, `--take-over` could count one copy twice and refuse. A hello from before the restore was judged after a later one | `OneLiveCopyTest` on overloaded cores. The cause is inferred: the simulation gave the same refusal with that order | The replaced name stays forgotten that long | `TakeOverTest` |

If only a bank's old machines dial during a rebuild, nothing tells them from the live ones.

## False alarms

- A bank that was out during a rebuild is in doubt on its return if it has restarted. That is right, so the simulated operator now ends the doubt.
- A client asked for a snapshot that no member had received.

## Sweeps

With the first three fixes, 159 of seeds 0 to 159 passed, with 178 rebuilds, 152 loads given up and 128 resumptions.
In seed 56 the simulated administrator named a receipt from after the rebuild, which was rightly refused. A seed takes about seven seconds of a core, and so few don't rule out rare bugs.
