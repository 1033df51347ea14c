# Inner hits ignored the parameters that shape an answer

**Found by** an independent test of answers against OpenSearch 3.5.

**How it showed.** With `rest_total_hits_as_int`, the total of a `nested` query's `inner_hits` stayed an object. With `include_named_queries_score`, the `matched_queries` of inner hits, groups and `top_hits` stayed a list. A comparison of every place where a hit appears showed two more. Completions lacked both members. A nested object among `top_hits` had inner totals of 0, whatever matched.

**Cause.** Shards render hits, but only the gathering node knows the first parameter. The second was read from each part's own request, and not from the search's. Completions were rendered by a path of their own. Inner hits were looked for under a document of the wrong level.

**Fix.** `InnerTotals` rewrites totals as the answer is written, so it also serves hits from nodes of 0.4.0. A `Plan` takes the second parameter from its search, and a completion is fetched like any hit. A nested object among `top_hits` shows no inner hits. OpenSearch is no guide there: it gave a 500 for six of eight such searches, and in the other two its totals of 1 counted an earlier sibling of the hit's parent.

**Cost.** With `rest_total_hits_as_int`, each hit is scanned and copied once more.

**Test.** `NestedAnswersTest`.
