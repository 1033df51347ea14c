# Mappings and queries: one encoding, and OpenSearch as the judge

An application should work after changing a URL, so matches, scores and errors have to be OpenSearch's. Its documentation does
not fix scores, so we read its source at tag 3.5.0 and then compared answers with a running 3.5.0.

## Every number is a long

OpenSearch has 4-byte points for integers and floats and 8-byte points for the rest, and a range query, sort and comparator for
each. We keep every number and date as one order-preserving long, in both its points and its doc values. A float is kept as the
double that equals it. So there is one range query and one sort, and Lucene's sort skipping works for all of them. The cost is wider
points for small types, which we did not measure, and one visible difference: a missing integer sorts as a long's extreme, not an int's.

## Merge the JSON, then compare the results

A mapping change could be merged field by field, with a merge rule in each type. We lay the new JSON over the old, compile it as if
it were new, and compare each field's canonical parameters before and after. Creating an index, changing a mapping and adding a
dynamic field are then one path, and a parameter is fixed unless it is listed as updatable.

## The parser decides, not the index writer

A write is logged and acknowledged on the parser's word, so the parser refuses what the writer would. Analyzing every text twice
would be the sure way, but indexing is the expensive part:

| Standard listings of 2 KB, one thread, AMD EPYC with a load average near 40 on 32 cores | CPU for each |
|---|---|
| Parse to Lucene fields | 9 to 16 µs |
| Parse and `addDocument` | 150 to 235 µs |
| Compile a `bool` of a `multi_match` and two filters | 7 to 11 µs |

So only a text of over 1,024 characters whose analyzer does not cut long words gets a trial run. Offsets, which legal filter chains
can make go backward, are cleared, since nothing reads them.

## What the comparison found

| Finding | Outcome |
|---|---|
| A count over several shards on one node asked one shard's weight about another's segment | Fixed. It had thrown, and could have miscounted |
| `lte` of a date with an hour but no minutes did not round up. We had guessed that strict parsing leaves the minutes unset | Fixed |
| A phrase with a synonym of several words scored lower as Lucene's union of phrases | It is now a span query |
| A lone function under `score_mode: avg` had its weight divided out | Fixed |
| A search for the top hit of a phrase over n-grams skipped the best match. OpenSearch does too, when it skips | Such phrases now score every match |
| An empty string in a number field did not take `null_value` | Fixed |
| `[1, "b"]` in a new field got another error type; `[1, 1.5]` would have been truncated | Both are refused, as in OpenSearch |

It also found answers where OpenSearch 3.5.0 is wrong, which we do not copy. The generator leaves these out, and `RandomSearchTest` and
`AnswerShapeTest` hold them to plain answers:

- A sort by a `scaled_float` skipped the largest values, or failed with a 500.
- A nested `min` on an unmapped field emptied the buckets around it.
- `search_after` failed on a null keyword, and gave other pages than `from` did when documents lacked the key. Our second page is
  compared with its page by offset.

One difference still shows up now and then. OpenSearch's total for `exists` on a text field leaves out documents that hold only stop words,
although it lists them as hits.

One `match` with overlapping fuzzy terms, in a run of 7,500 queries, got another score. We first suspected the Lucene versions, 10.6 and 10.3.
The cause is in both. A fuzzy word expands to term queries with blended statistics, and `BooleanQuery` joins queries for the same term under the
statistics of whichever it meets first in a hash map. That map's order depends on a seed that each JVM draws. On ten documents, one query scored
0.71 or 1.52 by `-Dtests.seed`, on either version. So two replicas could rank one checkpoint differently, and `search_after` across them could
skip hits. Fixing the seed would give up its defence against crafted collisions, and a stable hash would keep one arbitrary answer. Each expansion now keeps its own
statistics (`FuzzyRewrite`), so such a query scores as the sum of its words, which is neither of OpenSearch's answers.

Seeds 100 to 149 sent 15,175 requests. Both refused 255, and 2 answers differed, both such totals.

## More seeds, and more options

One score among seeds 1000 to 1025 looked like the fuzzy difference, and `explain` on both engines showed that it was. In `4k~1 | 42`, the fuzzy word
reaches `42` too. OpenSearch scored that term once, with a boost of 1.5 and its own document frequency of 19. Sluice scored it twice, once with the blended 21.

A hundred new seeds then found three faults, each in one request of 30,440. So 15,175 requests had been too few to call the matter closed.

| Fault | Found by |
|---|---|
| With `analyze_wildcard`, a word that has synonyms lost its star, so `red*` missed `reddish` | Seed 2028, on a closer look |
| `match_bool_prefix` took a last word for finished where OpenSearch, among synonyms of several words, does not | Seed 2058 |
| A lone function with a boosted `match_all` as its filter had its weight averaged out | Seed 2022 |
| A hit's `fields` ignored `null_value`, normalizers, `ignore_above` and `copy_to` | `RandomOptions` |
| They showed a date in epoch seconds a thousand times too small, and a number without doc values as text | Reading that code |
| The sum, average and median of floats sorted as doubles, which broke ties differently | `RandomOptions` |
| An empty `sum` with a `format` had no `value_as_string` | `RandomOptions` |
| With synonyms of several words, `match_bool_prefix` made its last word fuzzy | `RandomOptions` |
| `query_string` of the type `phrase` ignored `phrase_slop` outside quotes | `RandomOptions` |

Asking for options that the generator had never used paid better than more seeds: `RandomOptions` differed 62 times in its first 8 seeds.
Date histograms and top hits, which it also added, showed no fault. Twice a histogram over a price of 1e40 filled OpenSearch's heap and ended the run, so a
request that Sluice refuses for its buckets is no longer sent there.

We kept our answer in two cases. OpenSearch 3.5 shifts an epoch bound by `time_zone`, although it is an instant. And for `tv*` with the synonym
`red shoe` it searches for `red` or `tv` or `shoe*`.

## Where release 0.1.0 stood

Against OpenSearch 3.5.0, seeds 7000 to 7101 sent 41,203 requests, and 15 answers differed. By its request, each is a case in the
[table of differences](../docs/use/differences.md): 6 totals of `exists`, 3 bad values in clauses that cannot matter, 2 wildcards with synonyms of several words,
2 overlapping fragments, a fuzzy word and an epoch bound with a time zone. Those seeds found no fault, but most earlier runs found one or more, so some are
likely to remain.
