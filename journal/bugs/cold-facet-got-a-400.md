# A facet got a 400 while its node was cold

**Found by** an independent test of the limits.

**How it showed.** The top five of 300,000 sellers got `too_many_buckets_exception` on the first searches after a start, and a 200 a moment later. Clients do not send a 400 again.

**Cause.** With packed rows, a keyword is counted by its id, in four bytes. From the files, each term that was met became a string and a bucket of 160 bytes, and those passed the limit for one search.

**Options.**

| Option | Why, or why not |
|---|---|
| Answer 429 while cold | The page still loses its facet, and a field whose rows never fit would never be answered |
| Give the search its own dictionary of ids | That is about 50 bytes a term, so it only moves the failure |
| **Count by each segment's ordinals, and merge the terms in the end** | Chosen. It takes four bytes a term, as the warm path does |

**Fix.** Once a search has 2 MB of buckets, each segment's reader goes on in a `FileCounts`. In the end they are merged in the order of their terms, with the buckets and ids so far, and only the `Contenders` become buckets. Sub-aggregations run afterwards, for those that stay. This memory counts toward the node's requests, but not toward the limit that gives a 400.

The warm path had the same fault in two places, which would now have failed only once the node was warm. A search of several indices gave every term a bucket as it turned to the next index's ids. By reading, so did keeping a count that has a `missing` term. Both now go on in a `TextCounts`, at 32 bytes a term beside its text.

**Cost.** Such a count is not kept for the next search. A smaller one takes the old path, with one more test for each document and each new bucket.

**Tests.** `ColdFacetsTest`. `TechniquesTest` reaches the new path at 4 KB.
