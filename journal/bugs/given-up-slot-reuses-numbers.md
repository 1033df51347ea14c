# A slot that was given up left its sequence numbers to other writes

**Found by** a reading of the manual, which admitted it.

**How it showed.** After [`allocate_stale_primary`](damaged-slot-no-way-out.md), new writes got numbers that clients held for lost ones. `verify` went on calling the bucket damaged, though every shard had moved on.

**Cause.** The shard counted on from its last surviving write. `verify` read a sealed writer's log whether or not a shard needed it.

**Fix.** A replay skips 2^24 numbers for each slot that was given up, unless a later write shows where they ended. Damage in a sealed log counts only while its writer owns a shard, or a shard's base or history names the slot.

**What cannot be fixed.** Only the slot said which ids it wrote or deleted, and with which versions. Any two sets of writes leave the same bucket once it is gone, so its deletes cannot be redone, nor can edits of its documents. That is the loss which `accept_data_loss` accepts. Raising every document's version instead would refuse the very writes with external versions that the operator must send again.

**Cost.** A gap in the sequence numbers.

**Test.** `DamagedLogIT.anOperatorCanGiveUpASlotForOneShardAtATime`.
