# A script in a nested query matched nothing

**Found by** an independent comparison with OpenSearch, before either feature was released.

**How it showed.** A `script` query inside `nested` found 0 listings where 9,290 were right. Under `must_not` it found all, and a `_delete_by_query` deleted what it should have kept.

**Cause.** Scripts skip deleted documents, where they might fail, and nested objects [count as deleted](../nested.md). The two were built side by side, and no test had both.

**Fix.** A script query knows its level, and asks about that level's objects whose root is live.

The same test got a 400 from a script in a function's `filter`. The filter's iterator went on to its next match, and so ran the script on documents that the search does not find. It is now asked about single documents.

A scripted `terms` aggregation under `nested` with `min_doc_count: 0` would take its empty buckets from the roots, and gets a 400.

**Test.** `VariantsTest.aScriptIsAskedAboutTheLiveObjectsOfItsLevelThatTheSearchFinds`.
