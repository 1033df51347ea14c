# An ordinary search could wait for as long as a flood of slow ones lasted

**Found by** tracing the queues in `QueueRig`. A test of limits had seen cheap searches take 14 s beside 400 slow clients, and this is the likely cause.

**How it showed.** The queue of searches that had to start over stood at its limit, and never moved.

**Cause.** A search that costs a little more than most is evicted when the seats are full, and waits to start again. A queue's paused searches went before its waiting ones, and in a flood some newcomer is always paused there.

**Fix.** In that queue the waiting ones go first, as long as they have a seat. Searches that look like the flood [queue apart](../slow-crowds.md).

**Cost.** None.

**Test.** `SlowCrowdTest.aCrowdThatComesAgainAtOnceLeavesOthersAloneAndIsStillServed`.
