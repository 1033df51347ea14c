# A deletion under a slow clock cost the index its last snapshot

**Found by** an independent test of the operator's tools.

**How it showed.** A node started with its clock eight days behind, and an index with a schedule was deleted. The clock was put right. Ten minutes after the next restart the index's last snapshot was gone, where it should have stayed for a week.

**Cause.** A new process judges what it inherits by its stamp, and the slow clock had made that stamp. Every scheduled snapshot of that time lost as much of its retention.

**Fix.** The controller has watched such a snapshot appear, so once its clock is right it knows the stamp to be too old, and stores a later one. The week after a deletion also never starts before the snapshot's own stamp, which covers a clock that is only put right by the restart.

**What stayed.** A snapshot that was both taken and left under a slow clock, which no running controller ever saw put right, still looked that much older. That took [a second clock](one-wrong-clock-deletes.md).

**Cost.** A controller whose clock steps ahead makes its newest stamps later, which can only keep snapshots longer.

**Test.** `ScheduleSimulationTest.aDeletionUnderAClockThatIsBehindKeepsTheLastSnapshot`.
