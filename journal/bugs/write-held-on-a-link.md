# A write that waited on a cut link overwrote newer ones

**Found by** an independent test of the core. A second one found the queued queries.

**How it showed.** The link from one node to the primary passed no bytes for 80 s. That node answered a bulk with 503 after 30 s. `load` sent it elsewhere, waited 35 s, wrote later lines and exited with 0.
When the link healed the first try was applied, and 99 of 100 items went back.

Likewise, six slow deletions by query all got their 503 after 30 s, and then ran one after another for nobody, ahead of new ones.

**Cause.** A primary did not know when a request's sender gives up. It took any call that was under two minutes old, and held it for as long as its turn took.

**Fix.** Each request carries that time, by the primary's clock. A write is checked against it just before it is applied, and a query when its turn comes.
Every reply now gives the primary's time, and a call from over 2 s in the future is turned away, so a sender's wrong clock adds at most 2 s.

A shorter limit on a call's age would have been simpler. But a slow link would then deliver nothing, and the wait in the primary would still have had no bound.

An independent test of this found two gaps. The sender kept the difference between two wall clocks, so a step of its own moved the deadline. It now keeps the difference from its monotonic clock.
And a first call that was turned away for its time failed a request with no patience, such as `_stats`. Such a call is now repeated at once.

**What it rests on.** The primary's clock has not been set back since its last reply. The first call to a node [was mended later](first-call-dated-by-a-guess.md).

**Cost.** Eight bytes for each request and each reply.

**Test.** `WriteRouterTest.aCallThatIsHeldUpUntilItsSenderHasGivenUpIsNotApplied`, `aWrongClockFailsNoImpatientRequest`, `ShardQueueTest.aWriteOrQueryWhoseSenderGaveUpWhileItWaitedIsDropped`.
