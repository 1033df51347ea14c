# One date far ahead hid later freezes

**Found by** an independent tester, who read [the fix for frozen machines](frozen-machine-writes-late.md). No release had it.

**How it showed.** Only in a unit test: after one reply of the store with a `Date` a day ahead, a freeze of a minute went unnoticed. A write that waited through it would have been carried out.

**Cause.** `StoreClock` compares each date with the highest so far, since a store's machines may disagree. That sank by only a millisecond a second.

**Fix.** The highest date is forgotten if none has agreed with it for 10 s.

**Cost.** If a store's machine is ahead and answers less often than that, each of its replies looks like a freeze, which costs one 503 on each old connection. A freeze within 10 s of the wrong date, or before the next reply, is still hidden.

**Test.** `StoreClockTest.oneDateFarAheadHidesNoLaterFreeze`.
