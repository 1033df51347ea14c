# Running real shop programs

Nested objects, scripts, jobs and suggesters were built from a reading of what shop software sends. Does that software now run?

## What running and replaying showed

Vendure, Hibernate Search, elasticdump and Magento's requests passed at once. The others did not, and the first reading had missed most of the causes.

| Program | What stopped it |
|---|---|
| Shopware | No index: in production, and only there, its mapping has `_source.includes`. It also tells from an error's very words that it must reindex, and collapses a group again |
| ElasticSuite | No index without `phonetic`, and no thesaurus without `keep_types`. Nearly every search has `cutoff_frequency`. It sorts names by `fielddata`, and takes every word for well spelt if `_mtermvectors` fails |
| ElasticPress | It asks for the `plain` highlighter |
| Searchkick | Queries on `_index`, by alias; `geo_polygon`; one `expression` |

Requests to both engines, on 300 or 400 generated products, with each program's own analyzers and scripts where it ships them as files. The reference is OpenSearch 3.5, and scores agree to one part in 100,000.

| Shapes of | Requests | Equal at first | Equal now | The rest |
|---|---|---|---|---|
| Magento | 33 | 33 | 33 | |
| Shopware | 203 | No index | 202 | `dfs_query_then_fetch`, which it does not send by default |
| ElasticPress | 82 | 64 | 77 | Four calls for statistics, plugins and pipelines; a shown mapping lacks `"analyzer": "default"` |
| ElasticSuite | 83 | No index | 83 | |

Two differences were set aside: OpenSearch's `terminated_early`, and its marks that take in a closing tag. That OpenSearch has no phonetic plugin, so no search used those codes.
Of 538 more requests, with random expressions, spans, cutoffs and polygons, one differed: OpenSearch makes up an `_id` in an error of `_mtermvectors`.

Searchkick's suite ran on Ruby 3.1 and Active Record 6.1, which are older than it asks for, with its helper changed to suit. Sixteen of its tests only create a `geo_shape` field on the side, and pass without it.
One reads an explanation to see whether a vector search was exact, so explanations now name their functions.

## Choices

| Need | Options | Why |
|---|---|---|
| `_source.includes` | Store only that part, or **store all and show that part** | OpenSearch's way loses the other fields at the first update, and our amendments, highlights and rebuilds read the source. It saves no disk here |
| `fielddata` | Turn the postings round in each replica's heap, or **write the terms as doc values** | Every sort and facet then works unchanged. It cannot be turned on later. Lucene wants doc values wherever a field is, so a text without terms is indexed only as existing |
| `phonetic` | Lucene's module, or **one filter over commons-codec** | The module was not to be had in our version. The encoders are that library's in both cases |
| `expression` | Lucene's compiler, or **translate it to Painless** | A second engine would need its own cache, limits and place in every sort, score and aggregation |
| Term vectors | A message of their own, or **a kind of suggester** | That already takes a text to a shard that may serve |
| Aliases in a query on `_index` | Rewrite the query's JSON, or **send the aliases with the body** | A rewrite misses wrapped queries, and then answers wrongly. Without the list, as in a job or an alias's filter, the query is refused |
| `auto_expand_replicas` | Work it out wherever the number is read, or **let the controller store it** | Health, plans and readiness then need no change. Absent nodes count until they are replaced, or a roll would drop the replicas that it relies on |
| An index that does not fit a query | A failure for each shard in every answer, or **ask one shard of each index after a failure** | Only a search that has failed pays for it |

## Speed

200,000 documents in one shard, on three cores of a machine with a load of 60 to 90. The engines alternate request by request, each with new values. In ms: the medians of three runs of 60, after 120 more.

| | Sluice | OpenSearch 3.5 |
|---|---|---|
| `cutoff_frequency` | 7.0, 7.0, 5.4 | 6.1, 6.1, 5.7 |
| Sort by `fielddata` | 3.1, 2.7, 3.0 | 10.2, 9.5, 9.5 |
| `span_first` | 2.7, 2.4, 2.1 | 5.3, 5.1, 4.1 |
| `geo_polygon` | 6.5, 7.1, 5.7 | 8.3, 7.4, 7.9 |
| `_termvectors` | 2.3, 2.3, 2.3 | 2.5, 2.6, 2.7 |
| Sort by an `expression` of two fields | **22.8, 20.7, 19.2** | 11.6, 10.7, 11.4 |
| The same in Painless, in another run | **18.5, 21.3, 15.5** | 12.7, 10.5, 8.7 |

In those runs none was slower on 200 documents. The scripts' profile is flat, and no cure was tried.

`composite` had been timed only with a short page. With a long one, each document looked its key up in a tree of texts. `CompositeCodes` now numbers a batch's combinations from the packed columns, and only the first document with a number takes that way.
The load differed between the two runs, so each has OpenSearch's times beside it.

| Sluice; OpenSearch | Before | After |
|---|---|---|
| 10 pairs of keywords | 26, 26, 25; 21, 23, 22 | 9, 8, 8; 15, 18, 18 |
| All 300 brands | 73, 68, 76; 17, 15, 16 | 5, 5, 5; 10, 10, 9 |
| 100 pairs of a price band and a keyword | 53, 66, 63; 21, 23, 22 | 15, 14, 14; 23, 19, 21 |

A document with several values, a batch in which one lacks a number, and a segment with over 16,384 combinations still take the old way.

A fuzzy completion intersects the graded terms with one automaton, and stops at the first grade that cannot win. 600 random requests got OpenSearch's answers.
**It is slower:** on 100,000 texts and a node that had just started, two runs took 3.8, 3.1, 3.5 and 7.0, 6.3, 6.3 ms, against 3.1, 2.8, 3.3 and 4.4, 4.1, 4.6. It walks the automaton again in each grade; that was not profiled.

## Wrong guesses

- *In an expression, any number but 0 is true.* Only at the top. Inside, Lucene drops the fraction first, so `0.5 && 1` is 0. About one random request in ten showed it.
- *Accepting `fielddata` is enough for ElasticSuite.* It got an index, and a 400 for every listing by name.

## Not done

`geo_shape`, `dfs_query_then_fetch`, a completion's contexts, and regular expressions in scripts.
