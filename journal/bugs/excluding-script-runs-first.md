# A script under `must_not` ran before its guard

**Found by** a lead from an independent test of searches, and then the test of every query in every place.

**How it showed.** With `exists` in `filter` and a script on that field in `must_not`, a search could get a 400 for a document without the value. OpenSearch fails too.

**Cause.** Lucene's bulk scorer asks the exclusions about each document before the required clauses. Counts take another path.

**Fix.** A `bool` that excludes by a script or a `min_score` goes document by document.

**Cost.** Such a query loses bulk scoring. That was not timed.

**Test.** `QueryPlacesTest.aboutTheDocument`.
