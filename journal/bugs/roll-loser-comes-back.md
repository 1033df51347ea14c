# A change of the roll that had lost could undo the one that had won (partly open)

**Found by** a review of [the roll's three keys](roll-has-one-key.md). It has shown only in the simulator.

**How it shows.** Two changes race within a round trip, and the winner cannot reach the one key that the loser took. A reader then meets one copy of each, and cannot reach the third key. It could put the loser in place until the controller's next check, 2 s later.

If the loser was a mark, the old roll came back with it. A replaced process that was cut off could then read that it had its name, and answer without a write whose refresh had been acknowledged. A restart of the whole cluster within those 2 s could lose an acknowledged order.

**Cause.** That reader cannot know which of the two won, and took either.

**Fix.** Each version has a revision, which a mark leaves as it is, and the reader takes the higher. So a mark never undoes a controller's change, and neither does that controller's own earlier one. A controller's change may undo a mark, as its next would have.

**What remains.** If both changes are different controllers', the loser can still come back. Both then hold the lease until the winner next reads the roll: for 2 s, or 8 s if it has lost the store. If they are of two clusters, one can use an alias that the other has changed. No write depends on the roll.

| Also considered | Against it |
|---|---|
| A reader that waits for the third key | One race while a key is down would stop the cluster |
| A winner that confirms with a second write | A half-made confirmation beside a whole settlement looks the same as the reverse |
| Paxos, with a promise before each write | It would close the gap. It was not built: it doubles the writes, and nodes that undo one mark would outbid each other and the controller |

**Cost.** A byte or two in each copy.

**Test.** `StoredRollTest.aMarkThatLostNeverUndoesTheChangeThatWon`. `aControllersChangeThatLostCanUndoAnothersIfEachMissesADifferentKey` asserts what remains.
