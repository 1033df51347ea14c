# One full replica node made primaries rewrite their shards without end

**Found by** an independent test of [the fix for small replicas](small-heap-replica.md).

**How it showed.** A replica's node was full of another index's segments. In 40 s, 41 documents of 15 KB then caused 1,533 MB of uploads.

**Cause.** On a full node a shard merges all its segments under 256 MB. That ends by itself, since the node refuses writes. A full replica holds no writes back, so each flush began another such merge.

**Fix.** Only the primary's own node starts those. For a replica it merges segments under 4 MB.

We suspected the same of deletes, which a full node still takes. But a delete makes no segment. On a full node, 40 deletes with a refresh each, in a shard with 22 MB of random bytes, uploaded 0.8 MB in all.

**Cost.** A full replica still has up to 4 MB rewritten at each flush.

**Test.** `CrowdingMergePolicyTest`.
