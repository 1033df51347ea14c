# A node that cannot write the catalog stays primary if the one peer that it asks cannot either (open)

**Found by** an independent test of [the fix for one such node](catalog-fails-for-one-node.md).

**How it shows.** Three of four nodes could not write the catalog. In two runs of three, writes that add a field got 503 for 90 s.

**Cause,** by reading. One peer is asked at random, and its failure clears the node.

**Fix.** None has been tried yet.

**Test.** `known-issues/catalog-trial-asks-one-peer.py`.
