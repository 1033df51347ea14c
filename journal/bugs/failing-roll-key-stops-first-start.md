# One failing key of the roll kept a new cluster from starting

**Found by** an independent test of the open leads.

**How it showed.** With every request for `roster` failing, a first node never became ready. Release 0.5.0 did.

**Cause.** The check for a lost catalog asked for the roll's three keys in turn, and waited for each without end.

**Fix.** It asks for all three at once, and goes on a second after two have answered. A roll is under two keys, so one of any two shows it.

**Cost.** None. The three reads now take one round trip.

**Test.** `BucketOpenerTest.anEmptyBucketGetsItsClusterWhileOneKeyOfTheRollFails`.
