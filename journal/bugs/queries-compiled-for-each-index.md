# One list of ids over many indices ended a node

**Found by** an independent test of the limits.

**How it showed.** A `terms` query of 60,000 UUIDs over 250 indices of one document each ended a node with a heap of 512 MB. So did a model whose 500 features each took one such list as a parameter.

**Cause.** A search compiles its query for each index, and holds them all. The request had paid for its body and tree once.

**Fix.** Each search has a `QueryMemory`. A list of 17 values or more is built once for all indices whose field takes terms as they are. For other fields it is built again, and dropped if the search has an equal one. Each distinct list is claimed. So is the rest of each query, by its clauses and terms, unless it is among the first eight and has at most 64 clauses. Long values, vectors and the terms of `more_like_this` are claimed wherever they stand.

We did not share whole queries between indices with equal mappings. A query may hold its index's name, aliases, analyzers and scripts, and its `equals` was written for one index's caches.

**Cost.** Two small objects for each search, and a lock and a hash table for one with a long list.

**Tests.** `QueryMemoryTest`, and `LimitsIT`.
