# The first segments of many wide shards filled the heap

**Found by** an independent test of limits and memory, which attacked the fix for [wide segments](wide-segments-end-node.md).

**How it showed.** A few hundred small documents ended a node of 384 MB, in an index of 250 shards and 4,000 fields.

**Cause.** A shard that took under 64 KiB so far was spared every limit, and an empty one takes nothing. Reading the code and trying more loads found four more holes:

- A segment counted only from its checkpoint, so one bulk could be admitted to every shard before any was counted.
- A new primary's writer opens its segments again, beside the copy's. After a restart they took twice the heap for good: 207 MB where they had taken 103.
- A closed reader stayed in `SegmentCores` until its shard opened another. On a node with only replicas, whose copies kept trying and failing, a heap histogram showed 391 segments where about 275 were counted, and the node ended.
- A copy on a full node could not open the merged segment that would have made room.

**Fix.** A segment counts from its first write, by the fields that were put. A shard is spared only if a segment with all its index's fields would be slight too, and a
copy only if the segment that it has just opened is. A new primary and its replay are checked as a copy is. A crowded node's copies change to the writer's readers.
A closed reader is forgotten at once, and merged segments have a sixteenth of the heap more.

A primary still does not know how full its replicas' nodes are. A replica that does not fit fails alone, until its primary merges.

**Cost.** One look-up in a set for each indexed value. On a crowded node a new primary's searches start with empty caches.

**Test.** `WideSegmentsTest`, `CrowdedCopyTest`.
