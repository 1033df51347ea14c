# A primary that passed to a node whose clock had stepped ahead deleted its history

**Found by** an independent test of the operator's tools.

**How it showed.** A replica's clock stepped 30 days ahead, and the shard then failed over to it. Ten grace periods later, all but the last minutes of a history of seven days were gone.

**Cause.** Old things are judged by the slowest that the wall clock has been. But each primary term kept its own readings, so to a new term the step had been there from the start.

**Fix.** The readings belong to the process (`WallReadings`), and everything that expires shares them.

**Cost.** None.

**Test.** `HistoryFaultsTest.aClockThatSteppedAheadBeforeThePrimaryBeganExpiresNothing`.
