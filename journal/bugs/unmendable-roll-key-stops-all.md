# One key of the roll that could not be mended stopped every election

**Found by** an independent test of the fixes to the cluster, before any release had it.

**How it showed.** The store lost one of the three keys and failed its writes. The other two were sound, yet no drain was stored, and nothing failed over.

**Cause.** [A repair ends the rounds that are under way](rebuilt-roll-key-forgets-vote.md). Every read began another, with a higher ballot, so each ended the round that followed that read. The model checks only that two winners agree, and not that any round wins.

**Fix.** A node keeps one ballot for a loss until it has seen the key whole. So it ends rounds once, however often it tries.

**What remains.** If its repair failed, another node's succeeded, and the key is lost again before this node looks, it ends no rounds the second time.

**Cost.** None.

**Test.** `StoredRollTest.twoKeysGoOnBesideOneThatCannotBeMended`.
