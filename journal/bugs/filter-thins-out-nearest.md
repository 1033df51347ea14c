# An alias's or a hybrid query's filter only thinned out the nearest

**Found by** an independent check of vector searches.

**How it showed.** A `knn` through a filtered alias, or inside `nested` in a `hybrid` query with a `filter`, gave fewer than `k` hits, or none. OpenSearch does the same.

**Cause.** The nearest were found among all documents, and filtered afterwards.

**Fix.** The filter goes into the `knn` as a condition on whole documents. Joining it to the query's own `filter` would have changed the level that this is about.

**Cost.** Such a `knn` costs what a filtered one does. Jobs were [left out at first](job-chose-other-nearest.md). The hybrid's part needs feature level 2.

**Test.** `QueryPlacesTest`.
