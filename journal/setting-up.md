# Analysis steps and index templates

What must a cluster accept before shop software and log shippers can create their indices?

## The problem

Shopware's index settings name `pattern_capture`, `keywords_pattern` and `type_table`, so it could create no index. Logstash and elasticdump send index templates, and carry on without them when they are refused.

## Patterns

| Option | Why, or why not |
|---|---|
| Lucene's own pattern tokenizer and filters | They take a bare `Pattern`, so one text could stall a shard, and again at each replay |
| Lucene's `SimplePattern` tokenizers, on automata | Linear, but they have no groups or lookarounds, which is what these steps are used for |
| **Small steps of our own over `MeteredPattern.spans`** | Chosen. A step is about 100 lines |

It costs time. A metered text is analyzed twice, once to measure it, and the matcher is started anew at each place. One document of 700,000 characters, written three times through HTTP to each engine on a loaded machine, in ms:

| Analyzer | Sluice | OpenSearch 3.5 |
|---|---|---|
| `pattern` | 255, 209, 278 | 139, 113, 58 |
| `pattern_capture`, two patterns | 495, 455, 464 | 189, 142, 99 |
| `icu_analyzer` | 593, 295, 224 | |
| `icu_transform`, `Any-Latin; Latin-ASCII` | 1,828, 954, 988 | |

So we are two to five times slower here. Keeping the measured tokens for the index writer would save the second analysis; it was not tried. Small documents were not timed.

ICU needs limits of its own. It sorts a run of combining marks by insertion, so `MarkRuns` bounds the run. The transforms `Hex` and `Name` multiply a token within one call, where no meter sees it, so they are refused.

`word_delimiter` and `cjk_bigram` renumber positions, so they have `SHIFTS_NODES`: no graph is mended, and a query is Lucene's own.

## Templates

They are in the catalog, like stored scripts, and not objects of their own. One conditional write then decides both which templates there are and which of them shaped a new index.
The price is a limit of 1 Mi characters. Compiling is done before the write, and is repeated inside it only if the templates have changed meanwhile.

A first write used to be tried on an empty mapping, so that a refused one created no index. A template can make a mapping stricter or looser, so it is now tried on the templates' mapping.

## Compared with OpenSearch 3.5

| What | Requests | Differences |
|---|---|---|
| `_analyze`, with words of 20 languages | 1,371 | Three kinds. Our later Lucene drops a zero-width non-joiner in `thai`. `_cjk_` is refused as a list of stop words, where OpenSearch takes it for a word. An empty match never starts inside an emoji |
| `and` and phrase queries over 25 chains with the new filters | 600 | No further hit. Three failed, from a fault with phrases that start with a stop word, which had nothing to do with the filters |
| Random templates of all kinds, and the indices made of them | 498 | One: a request's alias literally named `{index}-al` hides the template's there |

ICU was not compared, since that OpenSearch has no such plugin. `phonetic` came [later](real-shop-programs.md#choices).

## Wrong guesses

- *Legacy templates merge option by option.* OpenSearch 3.5 replaces a field at the top whole, even an object, and the whole list of dynamic templates. Composable templates merge both.
- *A function's `filter` as a list means all of them.* OpenSearch takes the last, and so do we.
- *A rule of `type_table` that starts with `#` is a comment.* It is a rule.
