# A planned move held writes while the shard flushed

**Found by** an independent test of recorded histories.

**How it showed.** With 15 MB unpublished under a `refresh_interval` of 30 s, writes waited 2 to 3 s in a move.

**Cause.** The old primary flushed and uploaded only after it had stopped taking writes, and the successor then downloaded it all.

**Fix.** A primary whose successor has a copy refreshes at once, and then every second (`Departure`). It reports a backlog until that first refresh is published, and the hand-over waits for that.

**Cost.** A shard with a long interval refreshes every second while its primary's move is under way. The hand-over itself now held writes for about 0.5 s.

**A second cause.** The early flush of 15 MB still held one write for 0.8 to 2.8 s, with three nodes on two cores. What several threads have indexed is written out by as many, and that
must come before a capture's cut, so it ran under the lock that writes need. If the last capture is over 2 s old, those buffers are now written before the lock is taken. In four such moves the flush then held no
write over 0.25 s, and the hand-over 0.4 to 0.7 s. A load under a long interval makes one more set of segments at each refresh.

**Test.** `EarlyRefreshTest.aPrimaryThatIsToMovePublishesFirstAndSaysWhenItHas`, `InterruptedMovesTest.aHandOverWaitsUntilItCanBeBrief`, `ParallelLoadTest.aWriteDoesNotWaitWhileWhatALoadHasPiledUpIsFlushed`.
