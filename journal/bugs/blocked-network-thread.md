# A write that waited for a blocked network thread overwrote a newer one

**Found by** a review of [the fix for paused nodes](load-behind-balancer.md).

**How it showed.** A node's network threads were stopped for 36 s while the rest of it ran. A write that lay in its socket was then applied, over a later one that had gone through another node.

**Cause.** `Standstills` watched a timer's thread, and so saw only pauses of the whole process.

**Fix.** Each network thread has its own, whose ticks run on that thread.

**Cost.** Each wakes twice a second. A thread that is busy for over 2 s at once now refuses a `_delete_by_query` for the next 3 s, as a pause does.

**Test.** `StandstillsTest.aLoopThatIsBlockedHasStoodStillThoughItsProcessRuns`.
