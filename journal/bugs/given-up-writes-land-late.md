# A write that was given up overwrote newer ones

**Found by** independent tests of the clients, the core and jobs.

**How it showed.** On a store that took 1 s for a log write, a bulk of 80,000 items went on landing long after its client's 30 s, over a newer acknowledged write. So did a write that had waited for its new index, and a small `_reindex` whose node had been paused.

**Cause.** Each step began a clock of its own. Every batch and redirect got 30 s, an index's creation 60 s, and a short job 90 s of retries. Only pauses of over 2 s were carried along. `sluice load` takes a try to be over after 35 s, which was untrue for the same reason.

**Fix.** `Arrival` makes one `Deadline`, and `Hold` carries it. It is asked before each attempt is sent, by the primary before it begins a batch or stores a field, before an index is created, and before a job starts. It runs from the request's last byte, since a large body may take minutes to come, and by whichever clock shows more, since a suspended machine's monotonic clock may stand still. The answer to a batch that left in time is still awaited, so that its items learn what became of them.

The simulator then showed that a step back of a primary's wall clock gave a waiting batch that much more time. `PostmarkClock` leaves such steps out.

**Not built.** Ending a write when its client leaves. The manual promises the opposite, and a proxy hides it anyway.

**Cost.** The items of a bulk that are not reached in 30 s get a 503 `was not saved`. A short job waits out overload for 30 s, not 90. A forward jump of the wall clock shortens the requests under way. Each write request asks the kernel once for its socket's age. No format or message changes.

**Test.** `WriteSimulationTest.nothingThatARequestCausesBeginsAfterItsDeadline` holds up bulks and catalog changes by seeded faults, reads the state at 32 s, and requires it to stand and to match each item's answer. Its first form passed without the fix, since its bulks were over too soon and its last pause outlasted the batch under way. With a clock for each batch, 4 of its 12 schedules now fail. With the fix, 1,000 pass. `PausedRouterIT.writesThatWereWaitingForTheirIndexAreNotSentLate` has a first write and a short job. Also `ArrivalTest` and `CatalogEditorTest.aWriteCreatesNoIndexAfterItsDeadline`.
