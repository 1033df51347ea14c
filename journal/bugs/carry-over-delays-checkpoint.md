# The manual understated how long changes made during a merge delay a checkpoint

**Found by** a measurement after [rot that became permanent](rot-became-permanent.md), whose fix made the primary read two stored documents for each such change.

**How it showed.** 500,000 price changes during a merge left 4.6 s between checkpoints. The manual said a second or more for a million.

**What we checked.** With 2 million, on four cores shared by two nodes and the store, the gap was 9.7 s, in one run. The replica stayed within 0.3 s of the primary's copy, and all 301 writes in that time were acknowledged within 0.2 s.
So no promise broke. By the rule on unpublished writes, a longer gap gets writes a 429, which we did not reach.

**Fix.** The manual gives the measured figure. The delay remains, and has no test.
