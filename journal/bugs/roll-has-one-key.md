# The whole cluster depended on one key

**Found by** independent tests of membership. It was behind three known issues.

**How it showed.** While the store failed `members`, a partition left [a controller on each side](failing-roll-two-controllers.md), a controller that had paused [stopped all searches](failing-roll-stops-searches.md), and a restarted node [slowed refreshes to 10 s](failing-roll-slows-refreshes.md).

**Cause.** The roll is the only place where nodes that cannot reach each other meet. Each earlier fix guessed what an unreadable roll might say.

**Fix.** The roll is kept under three keys with unlike names, and is what two of them hold (`StoredRoll`). Reads of the catalog [no longer stand in for it](roll-fails-on-one-side.md).

The first rules for the three keys [were not sound](roll-loser-comes-back.md).

**What remains.** While two keys cannot be read, searches are refused, as in an outage of the store. While two cannot be written, a partition can still leave two controllers, and a restart still slows refreshes. No answer is wrong.

No rule over these keys is safe and does better. A key can fail for one node and work for another, so the keys that suffice for a read must overlap with those that suffice for a write.

| Also considered | Against it |
|---|---|
| One key is enough to read | A node that reads only that key cannot tell a quiet cluster from one that has dropped it through the other two. It would [answer by an old alias](roll-fails-on-one-side.md), unless each write needed all three, and then one failing key would stop those |
| One key is enough to write | Each read would need all three, so one unreadable key would stop all searches |
| Five keys | The same happens when three fail, and a read takes half as many requests again |
| A controller that cannot write leaves office if it hears under half of the roll's nodes | If those nodes have died, nobody fails their shards over |

**Cost.** A read of the roll is two requests, where it was one. That is one read a second for an idle cluster, and two a second for each node while there is no controller.

**Test.** `StoredRollTest` and `SuccessionTest.oneFailingKeyStopsNoElectionNoRestartAndNoSearch`.
