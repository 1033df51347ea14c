# Nested objects

**Problem.** Without `nested`, "red, size M, in stock" found 3,828 of 40,000 listings where 973 were right, and Shopware, ElasticSuite and
Hibernate Search with variants could not create their index. Lucene's answer is a block of documents, children first. Two things here
are at odds with blocks: half a dozen fast paths that take "every live document" for a listing, and changes in place, which name one
document and one value.

## Children count as deleted

| Option | Verdict |
|---|---|
| Add "is a root" to every query, as OpenSearch does | Not built. Each fast path recognises query shapes, so each would have had to learn the extra clause, and a missed one is a wrong answer |
| Children in an index of their own, joined by id | Not built. A join for each search, and two indices to keep at one checkpoint |
| **A position's deletes include the children** | Built. Every path already had to respect deletes. A flat segment shares one object for both sets, and pays one null check |

`Position` keeps the writer's deletes (`removed`) for takeovers and statistics, and shows searches those and the children together, page by
page, so that checkpoints still share unchanged pages. `Families` has the bits of the roots and of each path. It hangs on the position, which is why
an amended reader's missing cache key does not matter. The price: a segment with children always has live bits to apply, and the
shares by which searches choose their way are of all documents, children included.

Lucene's join module does not serve. Its bulk scorer hands the live documents to the children's query, where no child is live. `NestedQuery`
and its scorer replace it. Where no score is wanted, `Condition.HasChild` gives whole lists of children to the ordinary matchers, so that
they read packed columns and postings held in memory.

A child has its root's `_id`, so one term deletes the block, and `IdSeeker` takes the last live document of an id. **Wrong guess:** that the term
alone would do. Lucene refused every block, since a field must have the same parts in each document, so children have the doc value too.

The parser returns one flat list, in which a `_nested_path` ends each child. So shapes, memory accounts, replay and parallel loads did not change.

## One offer in place

An edit names its field and the object's place in its list. The log holds that, and not a doc id, since a replay lays segments out anew.

| Where the edit is kept | Verdict |
|---|---|
| In the root's row | Not built. A row is shipped whole, so the hundredth offer's change would ship the other 99, and columns would need another kind of entry |
| **In the child's own row, and the root's row says how far back to look** | Built. Columns, points, boolean terms and merges see an ordinary amendment |

The root always gets a row too, for its version. That is what keeps caches right: the filter cache tries the root again, and the log of
changes lists the root, with its children's earlier rows for taking the old counts out.

Only the first level changes in place. Deeper, a place among the documents depends on the lengths of all earlier lists.

## Aggregations

Readers cannot go back, and a listing with three tags shows its offers three times. OpenSearch buffers the buckets of each parent. Here the
second and third visit each use another set of readers.

`reverse_nested` was to remember only the last parent of each bucket. Reading `ByOrdinal` showed that to be wrong before a test did: `terms` may
begin to postpone in the middle of a family, and that listing would count twice. It keeps a sparse set of bits.

## Checks

`VariantsTest` compares hits, scores, inner hits and aggregations with `PlainVariants`, which looks at every object of every source, under
whole writes, updates, scripts, deletes, merges and takeovers. `Comparison` sends such searches, and richer ones, to OpenSearch 3.5.
Probing by hand found what both missed: a `bool` keeps one of its equal clauses, so two that differed only in `inner_hits` were one.

Four whole seeds of `Comparison` showed no difference in any request about nested objects. An earlier run showed one: `top_hits` lacked the search's
inner hits. The generator avoids two requests that OpenSearch answers with a 500. Hibernate Search with variants boots, and passes every step but `_explain`.

## Measurements

100,000 generated listings with 524,000 offers, one in 500 with 120, in one shard. Each search has a word, four conditions on one offer, an exact
total, and facets of brand and colour. "Flat" is the same sources and conditions with `offers` as a plain object. The figures are a node's whole CPU
for a search in ms, in six alternating rounds after 45 s of warming. All shared three cores of a busy machine, and both engines were still getting
faster, so they are rough. The sums of totals and nested counts equalled OpenSearch's in each round, and after 30,000 scripted updates.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Nested | 3.9 | 3.2 | 1.9 | 2.1 | 2.4 | 1.4 |
| Flat | 4.2 | 3.4 | 2.1 | 2.9 | 2.4 | 1.8 |
| OpenSearch 3.5, nested | 9.7 | 7.8 | 8.5 | 7.0 | 6.2 | 6.3 |

That is no more than a flat search, and 0.22 to 0.40 of OpenSearch's: three rounds were within a third, and three were not. What `HasChild` gains by itself was not measured.

One offer's price by script, in bulks of 2,000, took 224, 111 and 92 µs of CPU beside OpenSearch's 452, 922 and 329, and then 92, 80 and 76 by itself.
`VariantsTest` holds such a change to under 100 bytes of log and 40 of reader state, with no new file. The rate of an 8-core writer was not measured.

## A million listings

`bench/offer-cost.py --searches 500 --warming 10 --seed 1`, at `b7855037`: a million listings with five offers on average, and one in 500 with 101 to 400. Sluice had taken 50,000 changes in place.
The other two indices were loaded with those already made, which is their best case. Each node had 2 GB of heap, and all shared three cores of a busy machine. All 16,500 answers equalled OpenSearch's.
"Before" is `c3482065`, on the same bucket with the same searches. Each build alternated with OpenSearch, but not with the other.

| ms of CPU | Sluice | OpenSearch 3.5 | Flat | To OpenSearch | To flat | To OpenSearch, before |
|---|---|---|---|---|---|---|
| All five kinds mixed | 3.3, 3.4, 3.2 | 9.6, 8.3, 9.0 | 3.7, 4.2, 3.4 | **0.37** | 0.88 | 0.66 |
| A filter of offers | 1.9, 1.8, 1.8 | 5.0, 4.6, 5.2 | 2.1, 1.9, 2.5 | **0.36** | 0.83 | 0.44 |
| Scored by offers | 9.7, 8.0, 8.7 | 13.2, 12.5, 12.5 | 9.6, 9.1, 8.5 | **0.69** | 0.97 | 1.21 |
| Sorted by the cheapest | 2.9, 2.4, 2.1 | 13.4, 11.2, 12.3 | 2.6, 2.4, 3.2 | 0.20 | 0.92 | 0.36 |
| Facets with `reverse_nested` | 3.5, 3.8, 3.8 | 12.3, 14.2, 11.8 | 3.3, 4.5, 3.1 | 0.29 | 1.02 | 0.63 |
| Inner hits | 2.9, 2.8, 2.3 | 8.3, 5.6, 5.9 | 3.1, 2.1, 2.6 | **0.40** | 1.02 | 0.71 |

**Twice a flat search is met. A third of OpenSearch is met only for sorts and facets.** Only 10,000 searches warmed the node, so the first rows include its compiler's work. "Flat" has the same sources, so its fields of offers have several values and no packed column.

Only filters had handed lists of children to the ordinary matchers. The changes were measured together, but all except the first serve one kind of search each.

| Change | Its row |
|---|---|
| `Children` takes a family as one word of bits, already narrowed by the rarest term's | Filter: 0.44 to 0.36, which is within this machine's noise |
| `ListedFamilies` scores the listed children from impacts in memory, and folds them | Scored: 1.21 to 0.69 |
| `NestedKey` gives a sort's first key from the packed column | Sorted: 0.36 to 0.20 |
| `RootCounts` answers an empty `reverse_nested` with two arrays by term, in place of a hash table for each bucket | Facets: 0.63 to 0.29 |
| Inner hits use the matchers, read their root's source once, and split it without parsing | Inner hits: 0.71 to 0.40 |

- **Wrong guess:** that a children's query with one `must` still has one when it is scored. Lucene's rewrite lifts its optional words up beside the filters, so the first version fell back to Lucene for nearly every search. Only a profile showed it.
- **The first difference was OpenSearch's mistake.** With 12,155 matches, its sort by the cheapest offer left 4 of the first 24 listings out. With `track_total_hits: true` it gave our page. So the benchmark's sorts ask for exact totals.
- A `hybrid` query's `filter` does not reach a `knn` inside `nested`. It does not in OpenSearch 3.5 either, whose `NestedQueryBuilder` inherits the `filter` that wraps a query in a `bool`. We follow, and the manual says so.

## A bound for a family

Under `avg`, `max` and `min`, no parent scores more than its best child. So `NestedWord` is a word like any other, whose contenders are the parents of the children that reach the score.
Two builds read the same million listings side by side, and gave the same answers. [Another entry](standard-traffic.md) has why these searches had become dearer than in 0.5.0.

| Times the CPU without it | |
|---|---|
| Scored by offers, of which a third are sums and gain nothing | 0.87, 0.90, 0.92, 0.77 |
| The mix, in its last six rounds | 0.93, 0.99, 0.90, 0.94, 1.01, 0.91 |

We had expected scored searches to halve. But a word's bound is twice its usual score, and inside a family nothing skips by impacts.

**[Reading 32 families' bits before using any](patches/families-fetched-ahead.patch) gained nothing**, though it was in those runs. Listing children is a sixth of a filter's work, and we took it for trips to memory that waited for each other. It had 1,116 samples against 1,125, and filters and facets took 0.96 to 1.02 times the CPU.

At `6b53ae98`, `bench/offer-cost.py --searches 500 --warming 20 --seed 2` had a million listings on three busy cores, and every answer equalled OpenSearch's. **The mix is just within a third of its CPU, by 0.30, 0.38 and 0.27, and three kinds are not.**
An earlier run had 0.24, when OpenSearch was less warm. The machine's load differed from that of the earlier table, so the two say little about the builds.

| ms of CPU | Sluice | OpenSearch 3.5 | To OpenSearch | To flat |
|---|---|---|---|---|
| All five kinds mixed | 2.2, 2.5, 2.0 | 7.4, 6.7, 7.3 | 0.31 | 0.74 |
| A filter of offers | 1.5, 1.4, 1.5 | 3.7, 3.4, 3.9 | **0.40** | 0.76 |
| Scored by offers | 4.4, 4.4, 4.7 | 8.1, 9.1, 9.1 | **0.51** | 0.69 |
| Sorted by the cheapest | 2.1, 1.9, 1.7 | 9.3, 9.6, 9.2 | 0.21 | 0.70 |
| Facets with `reverse_nested` | 2.3, 2.0, 2.3 | 9.6, 7.4, 8.9 | 0.25 | 0.80 |
| Inner hits | 1.7, 2.2, 1.9 | 4.7, 5.3, 5.5 | **0.38** | 1.09 |

## Next steps

- Ranges of offers are estimated even where a rare word of the listing leads, which is 4% of a filter's work. A nested sort opens Lucene's scorers again for its page.
- A `nested` query that sums has no bound on its scores, so nothing is skipped. A scored query's children are also matched twice, once to list the parents and once to score them. The second time was a quarter of the shard's work in a profile of 200,000 listings.
- `terms` with `reverse_nested` inside is not additive, so its counts are not kept.
- Each inner hit splits its root's source again, which was an eighth of the shard's work for such searches.
- A nested sort by a keyword, a sum or a mean, over two levels or with `max_children` still reads doc values.
- Only `Comparison` checks `collapse` with `inner_hits`, highlights of inner hits and nested `top_hits`. No test covers the limits, `copy_to` out of a
  nested object, `include_in_parent`, `nested` in a dynamic template, or an index with `index.sort.*`. Each of those but the limit on fields gave OpenSearch's answers once, by hand. A scroll and a
  restored snapshot of the measured index each had exactly its listings.
- `inner_hits` in the filter of a score function are not shown. OpenSearch is believed to do the same, which was not checked.
