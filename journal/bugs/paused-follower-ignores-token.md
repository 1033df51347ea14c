# A paused follower ignored a token

**Found by** an independent test of regions.

**How it showed.** The leader deleted an index and made it anew. With the token of a write to the new one, the follower answered `found: false`.

**Cause.** A token that said nothing of the paused index's leader passed for one that needed nothing.

**Fix.** A paused index refuses a token that names any other index.

**Cost.** That includes tokens of indices that have nothing to do with it.

**Test.** `RegionsIT.theFileKeepsVersionsAndLaterUpdatesAndGoesIntoNoReplacedIndex`.
