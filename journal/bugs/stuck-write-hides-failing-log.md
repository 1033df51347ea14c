# A write that fails everywhere keeps a node's own failing log from being tried (open)

**Found by** an independent test of [the trials of writes](failing-key-deposes-node.md).

**How it shows.** A new index's owner records fail on every node, and one node's log fails too. Its primary does not move, and writes get 503. 0.2.0 does the same.

**Cause,** by reading. `WriteTrials.run` tries only the oldest suspect.

**Fix.** None has been tried yet.

**Test.** `known-issues/stuck-write-hides-failing-log.py`.
