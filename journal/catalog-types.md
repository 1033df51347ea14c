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

`bench/relevance.py` sends generated requests to both, and compares every answer.
