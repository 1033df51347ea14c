# The only way past a damaged log slot deleted the whole index

**Found by** a reading of the manual, which admitted it.

**How it showed.** One bit of an unpublished slot was flipped and the writer killed. Its shard stayed red for ever. With no backup, 100 ms of writes cost every document of the index.

**Cause.** Nothing could tell a replay to go on.

**Fix.** `_cluster/reroute` takes OpenSearch's `allocate_stale_primary`, only with `accept_data_loss`. The node that gets it reads the shard's log, answers with the damaged slots, and notes their keys in the base of the owner record.
The controller is not involved: each takeover that it orders anyway finds the note, and it ends with the base. So it covers no other shard, and no damage that comes later.

The records after the slot are replayed too, since they hold results. The exception is a change in place, which holds only edits: on an older version of its document it would give one that never existed. So its record names the sequence number that it edits, and after a gap it is applied only to that.

We first compared versions. An independent test of the change showed both ways in which that is wrong: external versions that jump lost every later change in place, and `external_gte` versions that repeat put edits on the wrong write. It also found that an edit which was given up still erased its id's delete marker; edits now leave markers alone.

Cutting the log at the slot was simpler, but loses up to 30 s of undamaged writes. Replacing the slot with an empty one would decide for all the writer's shards at once, and destroy what is left of it.

**Cost.** An optional field at the end of an owner record, in format 3, and a few bytes for each change in place in the log.

**Test.** `DamagedLogIT.anOperatorCanGiveUpASlotForOneShardAtATime`, `LostSlotTest.onlyTheSlotsThatWereGivenUpAreLeftOut`, `AmendingTest.afterAGapInTheLogOnlyTheEditsOfSurvivingVersionsAreKept` and `externalVersionsDoNotDecideWhichEditsOutliveAGap`.
