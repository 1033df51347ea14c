# An acknowledged move was never made

**Found by** an independent test of the bucket.

**How it showed.** An operator moved a replica that a drain was already moving. The answer was 200, and the copy ended where the drain had sent it.

**Cause.** The pinned goal was built from all present copies, one too many, and `Goals` trimmed the operator's node. A failover during a move could do the same, by taking the old copy back into the goal as its primary.

**Fix.** `Moves` trims the goal itself and keeps the operator's node. A pinned shard chooses its next primary among its pinned nodes.

**Cost.** After such a failover the primary is handed over once more.

**Test.** `InterruptedMovesTest`: `anOperatorsMoveOverridesTheClustersOwn`, `aReplicasMoveOutlastsAFailover`.
