# A get missed a write after a promotion

**Found by** an independent test of regions.

**How it showed.** A node that was paused during a planned promotion answered gets with a document's old version.

**Cause.** It chose copies over the primary by a catalog of any age. So did a `terms` lookup.

**Fix.** The choice is looked at again after the copies have answered, which brings a recent catalog.

**Cost.** None.

**Test.** `a_paused_node_gets_the_write_after_a_switch` in `lab/regions/crossings.py`.
