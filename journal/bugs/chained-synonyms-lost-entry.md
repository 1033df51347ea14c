# A second list of synonyms lost an entry that the first one touched

**Found by** an independent test of [the fix for chained lists](chained-synonyms.md), which had caused it.

**How it showed.** With `cafe, coffee shop` and then `bistro, cafe table`, `bistro` no longer found `cafe table`. Without `lenient` the index was refused. 0.2.0 took both.

**Cause.** The entry went through the first list, came out as a graph, and was unusable. OpenSearch does the same.

**Fix.** Such an entry is read without the earlier synonyms. A query finds it along the paths of the first list's graph.

**Cost.** None known. An index of an earlier release reads its rules as before.

**Test.** The rows with `same more` in `SynonymsAfterFiltersTest`, which fail without the fix.
