# A follower erased scripts, synonyms and models

**Found by** an independent test of regions.

**How it showed.** An empty cluster in the lost region deleted all that the survivor had once taken from there. A paused follower lost the set of synonyms that it used. An old leader that followed back kept its own changes, and two regions that changed one script at once swapped their versions.

**Cause.** Whatever the leader had had at the last look, and lacked now, counted as deleted, whichever cluster that was. Only indices that did not import counted as users, and there was no rule for a change on both sides.

**Fix.** A deletion counts only for a version that came from that cluster, or that it has seen. Nothing is deleted that an index here names. Of two changes, that of the region that leads wins on both sides, and an old leader's are left behind.

**Cost.** None.

**Test.** `MirrorTest`, from `aNewClusterInTheLeadersPlace…` to `regionsThatChangeAScriptAtOnce…`.
