# A key that failed for all nodes moved a healthy node's primaries

**Found by** a lead from an independent test of the core, and shown on real processes.

**How it showed.** The store failed PUTs under `begun/`, of `catalog` or of owner records, and an index was created. The primaries of other indices failed over. With owner records failing, those could not open anywhere.

**Cause.** A stuck writer asks a peer to try the like under `probes/`, which a rule by prefix does not match. The peer's success counted against the writer, though the like worked there too.

**Fix.** If it works on both, the node is blamed only for keys that a successor would not use: a writer's own, and a term's segments. That alone would leave a shard waiting for good on the one node for which its owner record fails. So such a takeover reports itself as failed, and the controller tries that shard elsewhere. The first version did only that for `begun/` too. But that mark comes after the claim, so the next node had to seal the writer, with all its primaries. The takeover now forfeits the shard.

**Cost.** It caused two bugs, since fixed: [slow claims](claims-wait-for-a-trial-each.md) and [new fields that failed](catalog-fails-for-one-node.md).

**Test.** `WriteTrialsTest`, `PartialStoreIT.aNewShardLeavesANodeThatCannotClaimItAndTheOtherPrimariesStay`.
