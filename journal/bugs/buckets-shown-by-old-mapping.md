# A node with an older mapping showed buckets as those of an unmapped field

**Found by.** A lead from an independent test of answers.

**How it showed.** If the node that took a search had not yet heard of a date field that the shards knew, its buckets had no `key_as_string`.

**Cause.** Shards search by their newest mapping, and the gatherer showed the buckets by its own.

**Fix.** Each shard's reply names the version of its mapping. A gatherer that is behind reads the catalog before it shows aggregations.

**Cost.** A number for each shard in a reply, and one read of the catalog while the gatherer is behind. If that read fails, so does the search.

**Test.** `FanOutTest.soDoesAGathererThatMustShowItsBuckets`, which fails without the fix.
