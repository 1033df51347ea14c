# A split word matched without its short part

**Found by** an independent comparison of 0.3.0 with 0.2.0 and OpenSearch, which are both right.

**How it showed.** With `word_delimiter_graph`, `preserve_original` and then `length`, "SSD 2TB" with `and` found the 4TB drive. `_delete_by_query` deleted it.

**Cause.** `WordGraph` kept the path from which `2` had been dropped, as a way to say `2tb`.

**Fix.** Only whole paths are searched beside Lucene's query. [The design note](../two-rules-for-text.md) has the rest of its kind, and the cost.

**Test.** `WordRulesTest`, which fails without the fix.
