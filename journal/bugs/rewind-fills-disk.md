# A rewind that did not fit filled the disk, again and again

**Found by** an independent test of open leads.

**How it showed.** Its replay ran into the disk's end every 2.5 s. Each time a live index beside it had its writes and deletes refused, and nothing said why.

**Cause.** A replay asked for memory and not for disk.

**Fix.** `ReplayDisk` claims room for each piece of a replay. A rewind leaves the reserve and another floor, fails with the figures, and is not tried again on that node until there is more room than it used.

**Cost.** Each piece of a replay measures the disk.

**Tests.** `EveryWriteOnAFullDiskTest.aRewindThatDoesNotFitLeavesTheReserveAndIsNotTriedAgainUntilThereIsRoom`.
