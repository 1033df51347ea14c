# Suggesters, likeness and ranking

Packaged shops send a phrase suggester, `more_like_this`, `_name` or BM25's `b` by default, and Magento turns a refused search into an empty page.
They had to fit beside the fast paths, and leave a search that uses none of them with only a few checks for empty lists. That cost was not measured.

## Decisions

| Matter | Chosen | Rejected, and why |
|---|---|---|
| How suggestions travel | At the start of the bytes that carry a node's buckets, so relays, caches and the ledger needed no change | A hidden aggregation would count every match |
| Similarities | One for each field, set on the shard's searcher. The bounds behind kept finalists hold for any `k1` and `b` | Other models, for which they have not been shown to hold |
| Completions | Ordinary terms that begin with a byte for the weight's grade, the heaviest first. A search seeks once in each grade and stops when the rest cannot win | Lucene's suggest postings, which were not built: a new stored format, with automata outside the ledger. The price is up to 256 seeks in a segment |
| A liked document | A search of a replica, and a get only if that finds nothing | A get alone, which waits for the primary's log. The query took 77 ms where OpenSearch took 11; afterwards 13 and 8, both times cold on busy cores |
| `more_like_this` | Our own choice of terms, made as a shard rewrites the query, so kept counts treat it like a fuzzy word | Lucene's `MoreLikeThis` has no `unlike` |
| `composite` | One page of buckets, and a bit for each ordinal that is off the page | Counting all keys takes memory without bound |

## Measured

One node of each engine, with a heap of 1 GB, on the same four cores of a busy machine. One shard held the product names of Wayfair's WANDS three times over, about 129,000 documents.
One Python client sent each of 1,200 random requests (300 for the two marked) to both in turn. These are the medians of the second half, in milliseconds, from a single run.

| Request | Sluice | OpenSearch 3.5 |
|---|---|---|
| `match` with other `k1` and `b` | 1.2 | 2.9 |
| `_name` | 2.0 | 3.4 |
| `term` suggester | 2.2 | 3.1 |
| `phrase` suggester with `collate` | 3.9 | 5.0 |
| `completion` | 1.6 | 2.2 |
| `more_like_this` by id | 3.2 | 4.4 |
| `random_score` of everything (300) | 13.8 | 21.4 |
| Decay by distance | 0.9 | 4.2 |
| `rescore` of 200 | 2.0 | 3.3 |
| `rank_feature` beside a `match` | 1.0 | 3.7 |
| `indices_boost` | 1.9 | 3.3 |
| `percentiles` of most documents (300) | 15.0 | 16.8 |
| `composite` of most documents | **9.3** | **8.6** |
| `_explain` | 1.6 | 1.7 |
| `_validate/query` | 0.8 | 1.0 |
| `_field_caps` | 0.8 | 1.2 |

In an earlier run of 300, with Sluice just started, OpenSearch warm and a build on the same cores, Sluice was slower on 8 of 17 kinds, by up to 60%.
`composite` and `percentiles` read one document at a time and keep no counts. Reading batches from the packed columns is the next step, which `composite` has [since taken](real-shop-programs.md#speed).

## What the comparison showed

- The order of `matched_queries` is that of a hash table in both engines, so it is compared as a set.
- Phrase scores were 36 times apart on one index. OpenSearch takes `gram_size` from a custom `shingle` filter but not from the built-in one. With it given, all 1,200 answers had the same phrases in the same order.
- 3 of 1,200 rescorings differed. In the two queries that were examined, the window's edge cut through equal scores. With a window that held every match, none of 500 differed. A later run checked every difference, by working out each engine's page from its own first ranking and second scores. None of 2,400 rescorings of small, freshly loaded indices differed. On larger ones after a forced merge, which may put documents in another order, 832 of 2,400 did: with ten words in all, ties are common. In each of those, both pages were as worked out, and the windows differed only in documents tied at the edge.
- Taking the words of a liked document from `copy_to` targets too doubled the scores and lost a hit. OpenSearch reads only the source.
- Twelve new seeds made 2,460 requests of two nodes, and two answers differed. `linear` smoothing divided by the wrong pair of words, which is fixed. The other has two phrases of equal score in another order.
