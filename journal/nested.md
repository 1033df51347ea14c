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

## Next steps

- Measure at millions of listings, warm, and the 50,000 changes a second. Give `bench search-box` and `sluice check` offers.
- A scored `nested` query goes through `NestedScorer`, with no bound on its scores, so nothing is skipped. A nested sort reads doc values, not columns.
- `terms` with `reverse_nested` inside is not additive, so its counts are not kept.
- Each hit with amended offers has its list split by Jackson (`RawJson.withElements`), and each inner hit splits its root's source again.
- Only `Comparison` checks `collapse` with `inner_hits`, highlights of inner hits and nested `top_hits`. No test covers the limits, `copy_to` out of a
  nested object, `include_in_parent`, `nested` in a dynamic template, or an index with `index.sort.*`. Each of those but the limit on fields gave OpenSearch's answers once, by hand. A scroll and a
  restored snapshot of the measured index each had exactly its listings.
- `inner_hits` in the filter of a score function are not shown. OpenSearch is believed to do the same, which was not checked.
