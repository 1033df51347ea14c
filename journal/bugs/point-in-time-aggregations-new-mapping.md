# The aggregations of a point in time followed the newest mapping

**Found by** an independent test of the fix that gave views their own mapping.

**How it showed.** After a write had mapped a new field, `max` on it went from 200 to 400, and a `range` key became a date.

**Cause.** The shards counted by the view's mapping, but the gatherer showed the buckets by the catalog's.

**Fix.** A field never changes its type, so the two differ only in fields that the view lacks. Each shard of a view names those of the aggregations, and the gatherer takes them for unmapped.

**Cost.** A small map for each answer with aggregations.

**Test.** `FixedViewTest.aPointInTimeShowsItsAggregationsByItsOwnMapping`.
