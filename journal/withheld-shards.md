# A sealed head that withholds shards

## Problem

A writer of 2,600 shards takes tens of seconds to be taken over in full, and its shards [take turns](thousands-of-shards.md). The first
turn seals its head. From then on any shard may have been claimed, so a read of that head proves nothing, and each copy must read its owner
record too, every few seconds until its turn comes. Those reads grow with the shards times the length of the wait, which grows with the
shards too. They compete with the takeovers for the store's cap. If they fall behind, copies refuse searches.

## The floor

A takeover must change who may write a shard. While that is said by one record for each shard, it costs a GET and a PUT each: 5,200
requests, or 1.7 s of a cap of 3,000 a second. The copies need no more than their usual read of each head every 3 s.

## Options

| Option | Requests of a failover | Why not, or why |
|---|---|---|
| As before | 2 a shard, and 1 a copy every 3 to 5 s | They grow with the square of the shards |
| The sealed head names its heir, and one write moves all shards | A few | The owner of a shard is then at the end of a chain of heads. One lost head loses the chain for thousands of shards, where today it loses none. The chains must be cut short later, which is a PUT a shard again. Deletion, restore, `verify` and a second region all rest on the owner record |
| One owner record for a set of shards | A few | A group's shards go to several heirs, each to a node with its files, and move one at a time afterwards. Every such split rewrites the set, under contention |
| Idle shards sleep with no primary until they are written to | 2 for each shard that is used | The best for shops that are mostly idle. But health, the planner, cleanup and history all take a shard without a primary for a fault |
| **The sealed head withholds shards** | 2 a shard, and one head for each 256 | Chosen. The owner record stays the only arbiter, so nothing else changes |

## The design

The write that seals a head of more than 200 shards lists those that it *withholds*: all but the ones that the sealer will take in about
the next second. Nobody may claim a withheld shard. A node first frees it, with its own next 256, by another `If-Match` on that head. The
list only shrinks. So a read that finds a shard withheld proves its checkpoint, just as a read of an unsealed head does.

Every other way to seal withholds nothing, which is always safe. The field is critical and is written only at feature level 3, since a node
that ignored it could claim a shard whose copies go on proving the old checkpoint.

## Checks

- `model/withheld.pml` has two takers, a janitor, a release and a lost head, in 19,938 states. It catches six broken variants, such as withholding again and
  freeing without the condition.
- The simulator's judge fails a run that claims a withheld shard or withholds one again. `SimulationTest` runs seeds in which each shard counts as 150.
- In `TakeoverTurnsTest`, 300 takeovers last 16 s. A third node's copies read 376 owner records meanwhile at level 2, and none at level 3.
- `sluice check --shards 8` ran two seeds with each shard counted as 100, under kills, pauses, zombies, double failovers, cuts, moves and late writes. One passed.
  The other failed on one status alone: the large documents of eight shards passed the limit on an answer, and the judge allows no 400.

## What it costs

A shard that a request asks for out of turn waits for one more PUT, of the whole old head: 50 KB for 2,600 shards. Several heirs contend for that head, and each
lost write is tried again.

A failover still costs two requests a shard, and later a PUT to move each idle shard's first manifest out of its pack. Only sleeping shards would end that.
