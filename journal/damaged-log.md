# A damaged log slot stops only what it must

**Problem.** One bit flipped at rest in an unpublished slot failed the takeover of every shard of that writer, for ever. Health said only "failed". Deleting an
index is a takeover too, so the operator could not even delete it and restore a snapshot. Skipping the slot is no answer: it may hold acknowledged writes.

Sealing a log needs no records, so it now steps over a slot that it cannot decode. The question is left to each shard's replay: could this slot have had a record that I need?

| Evidence | Clears | Cost | Chosen |
|---|---|---|---|
| A later record of the shard follows without a gap | Busy shards, whatever became of the slot | None: replay already checks the numbers | Yes |
| The slot ends with a list of its shards, under a checksum of its own | Idle shards, unless the damage reaches the list | 4 bytes a shard and 8 a slot | Yes |
| Each slot lists the shards of the one before | Idle shards even if the slot is wiped, but never for the last slot | The same | No |
| The head gives each shard's first unpublished slot | A shard that published after the slot and then went idle | A change to the head | No: the narrowest case |
| Two copies of each slot | Every shard | Twice the log's requests | No |

The list is at the end and is found from there, so slots without it decode as before and simply clear nobody.

**Two traps.** A seal that is damaged, or read wrongly once, would be stepped over, and the log would get a second end that later takeovers disagree about. So an object of the seal's
length is the seal if either its body or its checksum is whole. And an object cut to nothing answers a ranged read with 416, which was retried for ever as a refusal.

An order to go on without the slot [came later](bugs/damaged-slot-no-way-out.md).

## Waits that a store holds up

A `_forcemerge`, a snapshot or a restore may rightly take hours, so no time limit fits, and in an outage they gave no answer for 10 minutes or a day. Nodes already list each lasting
refusal in health. The wait now reads that, and ends with the cause after 30 s of it on a shard's primary or on all its replicas. Refused listings and deletes
do not count, or a policy that only hinders cleanup would fail every long merge.
