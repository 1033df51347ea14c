# Replicas on a node with a smaller heap than their primaries' stopped serving

**Found by** a reading of the fix for [wide segments](wide-segments-end-node.md).

**How it showed.** With 40 shards of 980 fields and four refreshes, 14 replicas on a node of 128 MB stopped serving, and said why. Their primaries, on a node of 1 GB, saw no reason to merge.

**Cause.** A primary merged small segments early only when its own node was crowded.

**Fix.** Each copy's report carries its node's crowding, and the primary merges by the worst that it has heard in the last 10 s. It holds no writes back for a replica, so a burst can still stop such a copy until the merges are published.

**Cost.** A byte in each report. One crowded node makes the wide shards that it follows merge more often.

**Test.** `SmallReplicaIT`. Its first form, with four refreshes, passed without the fix, since those copies came back by themselves within about 30 s. It now has two, and waits for the node to have room. It runs 80 shards on 256 MB, and checks that every primary stays on the large node.

**What remains.** `known-issues/burst-stops-small-replica.py` shows that burst. With 56 such shards, a node of 128 MB refused searches after the third refresh, and later caught up. With 40 it answered after each of nine. Holding writes back would let one small node stop every seller, so it was not tried.
