# A planned move held writes while the shard flushed

**Found by** an independent test of recorded histories.

**How it showed.** With 15 MB unpublished under a `refresh_interval` of 30 s, writes waited 2 to 3 s in a move.

**Cause.** The old primary flushed and uploaded only after it had stopped taking writes, and the successor then downloaded it all.

**Fix.** A primary whose successor has a copy refreshes at once, and then every second (`Departure`). It reports a backlog until that first refresh is published, and the hand-over waits for that.

**Cost.** A shard with a long interval refreshes every second while its primary's move is under way. The hand-over itself now held writes for about 0.5 s. The early flush of 15 MB still held one write for 0.8 to 1.3 s, with three nodes on three shared cores.

**Test.** `EarlyRefreshTest.aPrimaryThatIsToMovePublishesFirstAndSaysWhenItHas`, `InterruptedMovesTest.aHandOverWaitsUntilItCanBeBrief`.
