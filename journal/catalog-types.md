# Templates, ranges, shapes and the rarer queries

A marketplace's search team got a 400 for search templates, `_rank_eval`, five kinds of field and three queries. Lucene has most of the parts. These are the decisions that were left.

## A template's parameter stays text

OpenSearch escapes `{{name}}`, but pastes in the text of `toJson`, `join` and three braces. Outside quotes it pastes in any text.

| Option | Why, or why not |
|---|---|
| Put parameters into a parsed tree, as ranking features do | A section may hold half an object or a comma, so a real template has no tree |
| Escape everything | `[{{#join}}ids{{/join}}]` and `toJson` would break, and `1, 2` outside quotes would still add a value |
| **Follow the template's own quotes while writing** | Chosen. Each tag knows whether it is in a string, and writes escaped text or exactly one value |

mustache.java parses, and runs the sections. We replaced its lookup, which calls any method by name, and refuse its partials, which read files. Sections inside sections multiply, so one request has a budget of steps.

A stored template is an attachment. Among the stored scripts, release 0.5.0 would take it for Painless.

`_rank_eval` runs as an `_msearch` and scores that answer. So it keeps the promises about age, and an API key's confinement, with no code of its own for them.

## Fields

They go by the index's edition, as [languages](languages.md#who-may-name-them) do.

- **Ranges.** Lucene's range field is a point in two dimensions, so a filter lists all its matches even beside a rare word. Two numeric fields would be checked in columns, but mix the ends of a document's several ranges. So the first range goes into two numeric fields, and further ones are points.
- **`match_only_text`** is a text with no norms and the boolean similarity. Keeping positions costs space, and spares a phrase from reading sources.
- **`search_as_you_type`** indexes prefixes as OpenSearch does. We thought of leaving that to the cache of prefixes, but users name `_index_prefix` in their queries, and `match_phrase_prefix` would stop at 50 words.
- **`geo_shape`** is Lucene's triangles. OpenSearch splits a wide clockwise polygon at the date line. That takes a library for clipping, so we refuse such a polygon, and never index its opposite.

## Queries

- **`combined_fields`** is Lucene's BM25F, and `CombinedWord` scores lists of documents with the same arithmetic. Lucene adds frequencies in the order of a heap. So with three fields or more, only weights whose sums are exact take that way.
- **`distance_feature`** is a decay function. As an optional clause, it is lifted out of its `bool` and added as a function of the whole query, which is computed in batches.
- **`terms_set`** with up to six terms is spelled out: for some *k*, at least *k* terms and a number of at most *k*. Longer lists and scripts are left to Lucene.

## Against OpenSearch

`bench/relevance.py` sends generated requests to both, and compares every answer. No answer differed, with scores to one part in 100,000. With `--updates`, none differed in its total or its first 50 matches.

These are milliseconds of the whole process's CPU for a request, in three rounds of 250, on 100,000 listings. Three queries in four have a shopper's words beside the clause. Both engines and the client shared two cores of a busy machine. OpenSearch 3.5.0 had served several such runs. Sluice had just started and served 15,000 searches. Its compilers were still at work, and took 0.5 to 2 ms a search in other samples.

| Kind | Sluice | OpenSearch | Ratio |
|---|---|---|---|
| `terms_set` | 4.84, 3.56, 3.36 | 4.28, 4.36, 4.40 | 0.90 |
| `terms_set, script` | 4.24, 5.24, 5.16 | 4.08, 6.24, 7.72 | 0.81 |
| `distance_feature, date` | 2.08, 1.96, 3.32 | 1.36, 1.88, 2.96 | 1.19 |
| `distance_feature, geo` | 10.12, 7.04, 7.72 | 3.72, 3.24, 3.60 | 2.36 |
| `combined_fields` | 2.80, 1.88, 2.28 | 3.32, 2.64, 3.20 | 0.76 |
| `search_as_you_type` | 2.60, 2.08, 1.88 | 2.64, 2.00, 3.36 | 0.82 |
| `match_only_text` | 1.32, 1.56, 1.16 | 4.48, 3.04, 12.04 | 0.21 |
| `token_count` | 0.84, 1.00, 1.12 | 2.04, 1.84, 2.04 | 0.50 |
| `integer_range` | 2.40, 2.24, 1.92 | 2.48, 1.60, 2.00 | 1.08 |
| `double_range` | 1.24, 1.20, 1.40 | 1.76, 2.20, 2.24 | 0.62 |
| `date_range` | 1.48, 1.44, 1.40 | 2.28, 2.40, 2.36 | 0.61 |
| `ip_range` | 1.28, 1.56, 1.80 | 2.04, 1.84, 1.48 | 0.87 |
| `geo_shape` | 5.36, 4.96, 5.80 | 3.84, 3.88, 4.12 | 1.36 |
| `_search/template` | 3.16, 2.72, 1.40 | 5.00, 3.32, 2.52 | 0.67 |
| `10 in _msearch/template` | 6.80, 7.60, 5.40 | 17.40, 13.00, 19.40 | 0.40 |
| `10 in _rank_eval` | 5.80, 7.00, 9.00 | 14.20, 13.20, 12.20 | 0.55 |
| `_analyze with explain` | 1.80, 1.08, 1.00 | 1.88, 1.28, 1.76 | 0.79 |

**The target was half of OpenSearch's CPU, and only three kinds meet it.** Loading took Sluice 76 and 64 s, and OpenSearch 78. A run on quiet cores, with both engines warm, is still owed.

What the profiles show:

- **`distance_feature`** scores every match, where Lucene narrows a box around the origin as the page fills. For points, distances are 31% of the node's time, and reading values 19%: a field in which some document has two has no column. Batches by themselves gained nothing there (5.5 ms of a search thread before, 5.7 after). [A bound by distance](#skipping-what-is-too-far) came later.
- **`geo_shape`** reads the triangles of every leaf that its shape cuts. Three quarters of that went into a copy in `CheckedInput` that serves every type of element. A direct way for a few bytes took a search thread from 6.1 ms to 3.4, in a JVM that was warmer too. Beside a rare word, shapes in doc values would spare the rest.
- **`terms_set`** beyond six terms, or with a script, runs Lucene's scorer as OpenSearch does. It needs a matcher that counts in batches.
- **Further ranges** of a document are points, whose filter lists all its matches. A tenth of the listings in `integer_range` have two.

We did not time the spelling out of `terms_set`, or `CombinedWord`, by themselves.

## Skipping what is too far

Once the page is full, its least score says how near a document must be. For a date that is a range. A place's doc value begins with its latitude, so a band around the Earth is a range too. Both therefore use the floor that `field_value_factor` had, which now has an upper end.

The first try gained nothing: 0.88 of the earlier CPU for dates, and 1.11 for places. The costly searches are those with no words, and their constant query had no bound. With one, these are milliseconds of the search threads' CPU, in three alternating rounds of 300. The listings and requests are those of `bench/relevance.py`, on three busy cores. No answer differed.

| | Before | After | Ratio |
|---|---|---|---|
| Dates | 2.25, 2.06, 1.57 | 1.86, 1.69, 1.55 | 0.87 |
| Places | 5.50, 6.15, 5.71 | 3.77, 3.89, 3.96 | 0.67 |

The gain for dates is within the noise. We did not run OpenSearch again, and by the table above places are still slower than there. Every match's value is still read, from the file if some document has two. Beside words the bound is loose, since it assumes their best score. Leading by the field's points would spare that reading.

## Warm, and led by points

Most of the misses above were the compiler's. With 2,000 searches of each kind first, on a node that had served the heavy mix, ten of the 17 kinds took under half of OpenSearch's CPU. Places took 1.08 of it, shapes 1.55, the four kinds of range 0.60 to 0.92, and `_analyze` 0.69. That was `1823d830`, with `--searches 400 --warming 5` on three busy cores.

| Change | Measured on | Before | After |
|---|---|---|---|
| A read of up to eight checked bytes takes one number. A copy's checks were a third of the search | `geo_shape`, as a share of OpenSearch's CPU | 1.55, 1.69 | 1.12, 1.16 |
| With no words, the circle that a contender must lie in leads the scan. And a scan stops in its first window once there are contenders | A lone `distance_feature` of places, ms, with the circle on both sides | 3.77, 4.60, 4.85 | 2.58, 2.75, 2.95 |

**The circle alone did little, which we did not expect.** The first window of a scan had a third of the shard, and was scored before any circle was asked for.

Beside words the bound stays loose. [Real bounds of words](heavy-mix-in-small-steps.md#what-gained-nothing) did not help: 1.52, 1.38 and 1.40 ms of the search threads, against 1.23, 1.25 and 1.18 on a warmer node without them.
