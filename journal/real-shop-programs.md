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

## Choices

| Need | Options | Why |
|---|---|---|
| `_source.includes` | Store only that part, or **store all and show that part** | OpenSearch's way loses the other fields at the first update, and our amendments, highlights and rebuilds read the source. It saves no disk here |
| `fielddata` | Turn the postings round in each replica's heap, or **write the terms as doc values** | Every sort and facet then works unchanged. It cannot be turned on later. Lucene wants doc values wherever a field is, so a text without terms is indexed only as existing |
| `phonetic` | Lucene's module, or **one filter over commons-codec** | The module was not to be had in our version. The encoders are that library's in both cases |
| `expression` | Lucene's compiler, or **translate it to Painless** | A second engine would need its own cache, limits and place in every sort, score and aggregation |
| Term vectors | A message of their own, or **a kind of suggester** | That already takes a text to a shard that may serve |
| Aliases in a query on `_index` | Rewrite the query's JSON, or **send the aliases with the body** | A rewrite misses wrapped queries, and then answers wrongly. Without the list, as in a job or an alias's filter, the query is refused |

## Wrong guesses

- *In an expression, any number but 0 is true.* Only at the top. Inside, Lucene drops the fraction first, so `0.5 && 1` is 0. About one random request in ten showed it.
- *Accepting `fielddata` is enough for ElasticSuite.* It got an index, and a 400 for every listing by name.

## Not done

`geo_shape`, `dfs_query_then_fetch`, fuzzy completion and its contexts, and regular expressions in scripts. A query that one of several indices cannot parse still fails the whole search.
