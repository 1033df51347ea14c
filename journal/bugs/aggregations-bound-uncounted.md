# Aggregations were built anew for each shard, uncounted, and ended a node

**Found by** an independent test of clients and answers, in two forms.

**How it showed.** A `terms` aggregation with 580,000 values in `include`, on 64 shards, ended a node of 1 GB. So did 190 KB of `top_hits` with many `docvalue_fields` patterns, on one document.

**Cause.** Each shard gets its own binding of the aggregations, with its own set of terms, ranges or filters, and every shard's was kept until all had been counted. Each `top_hits` made a format for every pattern and field.
Only buckets were claimed.

**Fix.** `Census` claims a binding by the length of the aggregations' text, and lets only 4 MB of them wait, so a huge request goes through its shards one at a time. `HitFields` claims each field as it
adds it, and counts in the weight of a remembered plan. A third form turned up as we looked for others: 63,000 phrase filters, all open on one segment, took 15 s on a node of 1 GB, and nothing counted their buffers. `OpenFilters` claims them [by their terms](pattern-filters-refused.md). So did a fourth: sub-aggregations that wait for the best terms keep every shard's binding, which `Terms` now claims, [up to a limit](filter-under-terms-refused.md).

**Test.** `SearchMemoryTest`.
