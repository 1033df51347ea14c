# While the roll failed, one side of a partition answered by an old alias

**Found by** an independent test of [the fix for a failing roll](failing-roll-stops-searches.md), which had caused it.

**How it showed.** The store failed every request for `members`, and one node of three was cut off with the coordinator. Once it had dropped the others, it acknowledged alias swaps in 0.2 s, and they answered by the old alias.

**Cause.** Reads of the catalog stood in for the roll on both sides. The lone controller had no absent node left to wait for, and the others could not read that they were dropped.

**Fix.** A controller whose lease rests only on those reads vouches for nobody, so its nodes wait out the catalog's lease after each change. Waiting only from the moment of the drop would have left a gap of one lease.

Both controllers still stayed in office and took the primaries from each other, until the roll got [three keys](roll-has-one-key.md).

**Cost.** From 8 s after the key begins to fail, changes take 1.5 s, and nodes read the list of indices when it is that old.

**Test.** `ElectionTest.theSidesOfAPartitionDoNotTakeTurns` and `ElectionFaultsTest`.
