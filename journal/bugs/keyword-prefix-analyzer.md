# A query string's `analyzer` lowercases a prefix on a keyword

**Not fixed, and no fix has been tried.**

**Found by** an independent test of searches and loads.

**How it showed.** `sku:AB*` with `analyzer: standard` finds `ab200` and misses `AB100`. OpenSearch keeps the case.

**Cause.** `TextMatcher.normalize` prefers the query's analyzer for every type of field.

**Test.** `known-issues/keyword-prefix-analyzer.py`, which is expected to fail.
