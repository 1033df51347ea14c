# A rebuild's target forgot deletes

**Found by** three independent tests of rebuilds.

**How it showed.** After the switch, a late write with an old external version was taken, though the source refused it. There were three ways:

- An item was deleted under one routing key and written under another, and the rebuild parted the two keys.
- A delete was delivered again, which renewed the source's marker but not the target's.
- An id was live under one key and deleted at a higher version under another, and the rebuild merged their shards. The late write then overwrote the live document.

Reading showed the opposite too: a merged shard refused a write because of a delete under another shard's key.

**Cause.** A version belongs to an id in one shard. The feed sent it to the other shards only for an id that was deleted now. The target passed over a marker that it had already, and had room for one state of each id.

**Fix.** Every shard that an id may have left gets its version, and a repeated marker is written again. A target that merges shards stores each copied marker under a name that includes its source shard (`Lineage`). A write looks up the one that its key would have met. These are ordinary markers, so the log, checkpoints, expiry and the next rebuild need nothing new.

**What was dropped.** A 409 for a marker above a live document. With internal versions every item that changes its seller makes one, so a busy index could never switch. Keeping the highest version would refuse good writes under the other key.

**Cost.** In an index whose shards were merged, a write of a new id makes one more lookup among the markers for each such merge. It was not timed. The hidden setting `lineage` needs feature level 2, so a rebuild that begins at level 1 still has the third fault and the needless refusal.

**Test.** `RebuildSimulationTest` compares the version of each id under each key with the source's, after faults. `DuringRebuildIT` goes through two rebuilds, and `CopyRulesTest` repeats a delete.
