# A restart without the link forgets which loads are confirmed

Open. Found by reading, by a model. Until the link returns, `aloof loads` and the page call confirmed loads not confirmed.

Only a gateway's memory holds the ledger's word. The snapshots in the bank's copy of the history can't stand in, since after a restore their positions may name other loads.
A fix would log the confirmed mark with its stamp, at one more Raft entry for each load. It has not been tried. The error is on the safe side: a loader keeps its files longer.

`CasesPageTest.aLoadStaysConfirmedThroughARestartWithoutTheLink` shows it.
