# `*,*,…` in an `_msearch` header took memory without bound

**Found by** an independent test, as a lead.

**How it showed.** By reading: a header of 4 MB holds two million patterns.

**Cause.** Each pattern added every index that it matched to one list, and repeated an alias's filter.

**Fix.** Each way to an index is kept once. A list has at most 1,000 wildcards and exclusions, which bounds the time too.

**Cost.** That limit.

**Test.** `IndexExpressionTest.overlappingPatternsReachAnIndexOnceByEachAlias`.
