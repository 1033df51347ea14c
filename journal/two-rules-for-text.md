# Two rules for text queries

How far may a query go beyond OpenSearch, to find what Lucene's token graphs lose?

## The problem

Release 0.3.0 mended the graphs that `stop`, `length` and their kin cut, and searched a text a second time as it was indexed. About twenty [fixes](README.md#synonyms-and-analysis) built that,
each with a test for its own chain of filters. Then "SSD 2TB" with `operator: and` found the 4TB drive, and a `_delete_by_query` of "USB-C" cables took the USB-A ones. 0.2.0 and OpenSearch were right.

The tests had asked whether a text finds what its *readings* find, and had counted a reading that had lost a word. So they demanded the bug. Nothing said what a hit must have.

## The rules

1. A query never matches a document that lacks a required word in every one of its forms.
2. It never misses one that OpenSearch finds. Where the two conflict, it answers as Lucene does.

`WordRulesTest` held 20 kinds of query to them, and has since [gained 14](bugs/starred-synonyms-missed.md) with stars or fuzziness. A seed draws two analyzers from 15 filters, stop words of four languages, synonym rules, a text, and 41 products that have the text or nearly do.
The reference for rule 2 is Lucene's `QueryBuilder` with OpenSearch's spans. The judge of rule 1 builds no query and no graph of synonyms: it analyzes each word alone.
`WordRulesOnOpenSearch` runs the same against a real OpenSearch.

On 3,000 seeds that were not used for the fixing, with 59,692 queries. The shops are far more tangled than real ones.

| | The reference | 0.3.0 | Now |
|---|---|---|---|
| Queries with a further hit that lacks a word | | 2,885 | 6 |
| Queries that miss a hit of the reference | | 505 | 3 |
| Texts that miss themselves with `and` | 408 | 68 | 196 |
| Texts that miss themselves as a phrase | 954 | 80 | 219 |

The six are unfinished words in Lucene's own query, which the reference takes for finished. The three are mended under "Counting clauses".

Against OpenSearch 3.5, on 2,000 other seeds, it answered 24,566 queries; it refuses the other analyzers. Of ours, 44 missed a hit, one added a hit that lacks a word, and five were refused. The added hit and 43 of the misses had two lenient lists of synonyms that share a word. OpenSearch leaves out the second list's entry, and [we kept it](bugs/chained-synonyms-lost-entry.md),
so it took words from the entries that OpenSearch applies. A new index now leaves it out too, which costs a synonym that worked, and the same seeds give one miss and five refusals. An older index keeps its `Edition`, since its documents were indexed by it.

## The options

| Option | Why, or why not |
|---|---|
| Only drop the path `[_, tb]` | Fixes the report. The comparison showed the same fault in synonyms (`tee` found every shirt, `ascorbic acid` vitamin D), and misses wherever the mended graph *replaced* Lucene's |
| Delete it all, and be Lucene | Meets both rules by construction. It is the reference's column above: a phrase misses its own text in three of ten of these shops, and `word_delimiter_graph` before `synonym_graph` is left broken |
| Refuse the chains that tangle | `stop` after synonyms, and one analyzer for both sides, are what shops use |
| **Always run Lucene's query, and beside it only readings that are whole** | Chosen. Rule 2 then holds by construction, and rule 1 is a property of two small pieces |

What stays beside Lucene's query:

- **The mended graph**, with whole paths only. The text may lose its own stop words, as it does without synonyms. A part may not be lost while its whole word is there, nor a synonym's first or last word.
- **The text as it is indexed**: all its tokens, each in its place, if they include all that the search analyzer asks for.

What went:

| Deleted | Why |
|---|---|
| A gap for a stop word that has a synonym | `it jobs` found `farm jobs`, which lacks `it` in every form. It also needed a second count for `minimum_should_match` |
| Synonyms without their first or last word | No code can tell `the north face` from `t shirt` or `vitamin c` |
| Mending after `synonym`, or after a filter that renumbers the graph | The paths there are not the text's, and mix the words of several synonyms |
| Analyzing again without the synonyms; torn wordings; the indexed text across fields, and within a query string's minimum | The first let a dropped word go unasked. The others were not shown to break a rule, but each was a special case with bugs of its own, for chains that the manual advises against |

The main code is about 100 lines shorter. We had hoped for more, but the two readings that stay earn their place, and need `FurtherReading`.

## What it costs

- More texts miss themselves than in 0.3.0 (the table). OpenSearch misses each of those too. Nearly all have a stop word with a synonym, or a `synonym` filter, or `shingle`, `unique` or `flatten_graph` after synonyms that only the search analyzer has.
- Lucene's own wrong hits are back, since rule 2 asks for them. With French stop words, `USB-C cable` finds USB-A cables in OpenSearch too: the dropped `c` makes the whole word's path the dead one. Only `word_delimiter_graph` before `synonym_graph` is spared, as OpenSearch refuses it.
- OpenSearch's ordered spans close the gap of a stop word beside a synonym, so such a phrase has hits that lack the gap. `aTextFindsNoOtherText` judges by Lucene's phrases, which keep it, and so rejects three of 240 seeds under `plain stop`. The test is right, and [rule 2 has since given way](last-gaps-in-text.md). One more seed, under `plain`, trips an assertion in Lucene's `SpanScorer` that a span's end never decreases. With assertions off, as on a node, it has no wrong hit.
- Where the two readings differ, both run. The time was not measured. A text that no filter cuts gets the same query as before.

## Wrong guesses

- *OpenSearch's exact phrase is Lucene's.* It builds ordered spans, which drop the gap after a synonym and put other gaps a word early.
- *Our chain of spans can stand in for those, with the gaps moved.* It finds a superset, because ordered spans never go back. Over a spoiled graph that is not harmless: `Hi-Fi` found `WiFi`, in one shop of 719, by a path that the spans skip by luck. Such graphs now get the very same spans.
- *Mending is safe if each kept path is whole.* `SynonymPaths` also passed over the dropped part of a word, so `USB-C cable` matched the entry `usb cable`.
- The judge was wrong twice. A rule is compiled without the stop words that end an entry, and a word whose only forms are broken is not required.

## Counting clauses

The one miss and the five refusals had one cause. Lucene merges equal clauses before it counts them, and we counted first. `keyword_repeat` and n-grams give a graph the same path many times.
So we refused some texts, and sent a sloppy phrase too early to `ChainMatcher`, which lets no repeated word use both copies of one occurrence. We had taken that for a fault of the matcher.

`TextClauses` now counts distinct leaves. If a text has repeats, it has Lucene rewrite the query on an empty index, and counts the rest. Merging by hand would have copied Lucene's rules.
On 6,000 seeds with 119,410 queries, refusals fell from 37 to 2, and misses from 2 to none. The two are phrase prefixes, which OpenSearch refuses too.

The same run found a synonym that had lost its last word inside a split word: `ascorbic acid-free` found `vitamin d free`. `WordGraph` had looked for lost ends only at the ends of a path.

## Assertions that the rules cost

| Test | OpenSearch 3.5 | Now |
|---|---|---|
| `RandomSynonymsTest`: a phrase prefix finds exactly its readings | | Restored, with Lucene's own hits. The reference has learnt unfinished words |
| `FurtherReadingTest`: `the tv of oak` finds itself under `synonym` | Passes before `unique`. Fails before `stop` and `shingle` | Restored for `unique` |
| `SynonymsAfterFiltersTest`: a `match` of `tv stand` does not find `stand tv` | Fails, so rule 2 forbids it | Asserted of the phrase |

The five cases of the former known issue about tangled synonyms all miss in OpenSearch 3.5 too. An index stores no position length, so we thought that no query could mend them. [One that reads the source does](untangled-synonyms.md).
