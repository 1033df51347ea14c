# A full node left a fifth of its cores idle

**Found by** a run on 32 machines.

**How it showed.** Nodes that had hundreds of searches waiting, and refused more, used 6.2 to 6.6 of their 8 cores.

**Cause.** Every call took the load meter's lock twice, and the scheduler's inside it. [The design entry](../lock-convoy.md) has the measurements.

**Fix.** The scheduler publishes its quotes with each change, and calls, answers and refusals read them without a lock.

**Cost.** A race can lose one sample of a node's usual wait. Quotes for heavy callers are up to 1 ms old.

**Test.** `LoadMeterTest.aCallIsQuotedAndAnsweredAndASearchRefusedWhileTheLocksAreTaken`.
