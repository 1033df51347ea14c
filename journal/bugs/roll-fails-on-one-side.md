# A side for which the roll failed answered by an old alias

**Found by** an independent test of [the fix for a failing roll](failing-roll-two-controllers.md).

**How it showed.** The store failed `members` for the controller and one more node, and those two were cut off from the third and the coordinator. The third dropped them and acknowledged alias swaps at once, and they answered by the old alias.

**Cause.** Reads of the catalog prolonged a lease on the roll, on the guess that a key which fails for one node fails for all.

**Fix.** With [three keys](roll-has-one-key.md) that guess is not needed, and is gone, with its watch for pauses. A lease now always rests on a read of the roll. One that cannot be written is still excused, but only while it is read unmarked and has no later epoch.

**Cost.** If two of the three keys cannot be read, searches are refused after 10 to 12 s.

**Test.** `ElectionTest.aControllerThatAloneCannotWriteTheRollPassesTheOfficeOn` and `ElectionFaultsTest`.
