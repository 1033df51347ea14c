# Refusing writes that a shard could not publish

## The problem

Independent tests found two ways to get a write acknowledged that no checkpoint could ever hold.

- One index was fed on three disks of 400 MB. Nothing was refused. The primary failed at a flush, and each successor failed at the replay, since it had the same data on a disk of the same size. Gets and deletes had no primary to answer them, so the user could not shrink the shard either.
- A load passed Lucene's limit on documents. Lucene refuses the document that would pass it, but a load's documents wait in [drafts](drafts.md), and Lucene hears of those only at the flush, after they are acknowledged.

We had reasoned that a full disk is one node's fault, which a failover mends. That is so when something else fills the disk. When the shard's own growth does, all its copies fill together.

## How much to keep

| Option | Outcome |
|---|---|
| A share of the disk, as OpenSearch's flood stage of 95% | It knows nothing of what is on its way. The log may hold 36 MB, and 5% of the test's disk is 20. It also leaves no room for the merge that makes deletes free anything |
| A fixed reserve for the longest log and the largest merge | Over 11 GiB on every disk, so a small or shared disk would take no write at all |
| A ballast file, to delete in an emergency | It alone would help when something else fills the disk. But Java cannot allocate a file without writing it, which is a gibibyte at each first start |
| **A floor, room to rewrite the largest segment that the node has, and an estimate of what is unpublished** | Chosen. It is nearly nothing for an empty node, and 11 GiB at most |

The room to rewrite is sound because a merge needs that same room to make the segment. But on a small disk one merge could make a segment of a third of the disk, and the reserve would jump to two thirds. So natural merges stop at a twelfth of the disk, and the reserve does not grow past that for a forced merge. The test's disks now stop taking writes at 75% full.

**The estimate.** What a document takes on disk is unknown until its flush, and an analyzer can make it any multiple of its source. The memory that a batch claims already measures that, so a batch reserves twice its claim: a flush writes its files and then copies them into one. That is about six times what plain text turns out to take. So a batch that fails only because of other batches' estimates is not refused. It has the shard published, and waits. Lucene's buffer is measured after the batch too, for what the claim misses.

## Whose disk

| Option | Outcome |
|---|---|
| Only the primary's | A replica with a smaller disk fills up and drops out, and cannot take over. This is what feature level 2 gets, since the report needs a new field |
| The primary's, and that of the roomiest replica | Writes stop least often. But the shard loses its replicas one by one under growth that was foreseeable |
| Every copy's, whatever its state | One replica whose disk something else has filled would stop its whole group. Until now that copy was built elsewhere, and writes went on |
| **Every serving copy that may take over, unless its disk is beyond saving** | Chosen |

Writes stop with the reserve still free. So a disk with less than a quarter of the floor was filled by something else, and refusing writes will not save it. Its replicas count as dead ones do. Its primaries needed a new rule: they used to fail at the next flush and move, and now they would refuse every write and never flush. So the controller hands them over. We first meant to reuse the flag of a slow node for any full disk. But a shard would then have moved to a node outside its group and filled that too.

The controller also has to leave the reserve when it places a copy. Otherwise rebuilding a lost node's replicas could stop writes on the nodes that get them.

## Shrinking

Deletes alone freed nothing. Lucene's tiers wait until a fifth is deleted, and then plan merges of many segments, which do not fit. `ReclaimingMergePolicy` rewrites one segment at a time, the most deleted first. It starts at a tenth deleted once health warns, and at a fiftieth once the shard is full, so it uploads at most 49 bytes for each one that it frees.

Under `refresh_interval: -1` that was far too slow. One checkpoint must flush the deletes and another must replace the rewritten segment, and each waited 30 s. A disk with room for one rewrite pays that wait for every segment. So a full shard with anything unpublished asks for a checkpoint every 5 s. We did not wait for a refused write to ask, since a user may delete first and look at health.

## The limit on documents

Counting the drafts was not enough. A merge that has finished lowers Lucene's count at once, but a successor starts from the last checkpoint, which still has the old segments. So the primary counts that checkpoint's documents and all that it has added since. The last hundredth of the limit is left for documents that a batch or a replay indexes twice.

A write past the limit gets a 400, as in OpenSearch, unless merges are about to make room. A 429 for good would have loads and jobs retry for ever. A rebuild lists such a document as refused, and a split or shrink fails with the reason.

Lucene has no public way to ask for the limit that it enforces, and tests lower it. `DocumentLimit` reads it by reflection, so that the two cannot differ.

**A shard that 0.5.0 took past the limit.** A replay that meets the limit now drops deleted documents and goes on. Those merges skip the wait for replicas, which hear of no merge before a term's first checkpoint. If the live documents alone pass the limit, no Lucene index can hold them. Health then says so, and the way out is a snapshot or a new load.

## What it costs

Each batch measures the disk once, and acquires the served checkpoint. We ran 0.5.0 and this code in turn, three times each, on one node with three cores of a machine that was busy with other work. The load was `sluice bench load --items 150000 --clients 8`. The price changes were skewed over 100,000 documents. The figures are the node's CPU in µs for each write.

| | 0.5.0 | With the checks |
|---|---|---|
| Loading standard listings | 607, 485, 546 | 516, 589, 564 |
| Price changes in bulks of 500 | 29.5, 44.5, 33.7 | 27.3, 27.1, 30.3 |
| Price changes in bulks of 20 | 42.5, 59.6, 49.5 | 39.9, 50.7, 42.8 |

The runs differ by a quarter among themselves, so they show no cost, and could not show one under about a tenth. The checks make nothing faster.

A user loses the reserve's part of the disk. A large merge can take a nearly full disk below the reserve while it runs, and writes then get a 429 until it ends.

## Later

[Claims that hold](claims-that-hold.md) took up the ballast after all, and made every other writer claim its room.
