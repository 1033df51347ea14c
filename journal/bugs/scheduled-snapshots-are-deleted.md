# Scheduled snapshots were deleted within their retention

**Found by** independent tests of clocks and of the operator's tools.

**How it showed.** A controller whose clock was a day ahead for seconds deleted every earlier snapshot. A raised retention saved none that existed, and a lowered one freed none. Deleting an index deleted its last snapshot within seconds, if that was past its retention.

**Cause.** The expiry was fixed when a snapshot was taken, and compared with one reading of the clock. The last good one was spared only while its index existed. Jobs' results went by one reading too, and histories by two.

**Fix.** `Expiry` is the [one rule](../../docs/internals/long-work.md#clocks) for all three. A snapshot has its index's present retention, by uuid. That is also written into its metadata, at the latest in the change that deletes the index. The last good one then stays for its retention from the deletion, and for at least seven days.

**What was considered first.** Two readings ten minutes apart do not help against a snapshot that was stamped by a slow clock. Keeping the last one for ever would leave a whole copy of the index behind after each rebuild, and fill the bucket's 500.

**Cost.** After a node starts, older snapshots go up to ten minutes late. After its clock was behind, they go up to a day late. A deleted index's files stay for at least a week, unless its last snapshot is deleted by hand.

**Test.** `ScheduleSimulationTest`, `JobServiceTest.aResultIsKeptForItsTimeAndThenNothingIsLeft`, `HistoryFaultsTest.aClockThatStaysAheadForSeveralReadingsExpiresNothing`.
