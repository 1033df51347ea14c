# The whole cluster depended on one key

**Found by** independent tests of membership. It was behind three known issues.

**How it showed.** While the store failed `members`, a partition left [a controller on each side](failing-roll-two-controllers.md), a controller that had paused [stopped all searches](failing-roll-stops-searches.md), and a restarted node [slowed refreshes to 10 s](failing-roll-slows-refreshes.md).

**Cause.** The roll is the only place where nodes that cannot reach each other meet. Each earlier fix guessed what an unreadable roll might say.

**Fix.** The roll is kept under three keys with unlike names, and is what two of them hold (`StoredRoll`). Reads of the catalog [no longer stand in for it](roll-fails-on-one-side.md).

| Also considered | Against it |
|---|---|
| Two keys, of which either is enough | A writer and a reader can each miss a different one |
| Paxos over the three keys | Twice the writes, and hundreds of nodes that undo one mark would keep outbidding each other |

The first version took two keys of three for a win. A test of rival changes then showed a reader that met the winner and the loser on one key each, while the third was slow, and put the loser in place. A change now also needs the third key to show no rival.

**What remains.** That can [still happen](roll-loser-comes-back.md) between two controllers. While two keys cannot be read, searches are refused, as in an outage of the store. While two cannot be written, a partition can still leave two controllers, and a restart still slows refreshes.

**Cost.** A read of the roll is two requests and a write four, where each was one. That is one read a second for an idle cluster, and two a second for each node while there is no controller. While a key fails, a write of the roll takes 250 ms longer.

**Test.** `StoredRollTest`. `RollCallTest`: `oneSideOfAPartitionStaysInOfficeWhileAKeyFails`, `aControllerWhoseLeaseHasLapsedRegainsItWhileAKeyFails`, `aRestartedNodeIsNamedWhileAKeyFails`. The two cases that end in `WhileTwoKeysTakeNoWrites` assert what remains.
