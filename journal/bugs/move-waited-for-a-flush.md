# A planned move held writes while the shard flushed

**Found by** an independent test of recorded histories.

**How it showed.** With 15 MB unpublished under a `refresh_interval` of 30 s, writes waited 2 to 3 s in a move.

**Cause.** The old primary flushed and uploaded only after it had stopped taking writes, and the successor then downloaded it all.

**Fix.** A primary whose successor has a copy refreshes at once, and then every second (`Departure`). It reports a backlog until that first refresh is published, and the hand-over waits for that.

**Cost.** A shard with a long interval refreshes every second while its primary's move is under way.

**Test.** `EarlyRefreshTest.aPrimaryThatIsToMovePublishesFirstAndSaysWhenItHas`, `InterruptedMovesTest.aHandOverWaitsUntilItCanBeBrief`.
