# Phrases under tangled synonyms

Can a phrase be made to find its text under any chain of filters, in indices that are already stored?

## The problem

Synonyms of several words make a token graph. `synonym`, `flatten_graph`, `unique`, `shingle` and the word delimiters mix its paths, and an index stores none of them. So `york tv` missed `new york tv`, and `new york tv` missed `ny tv`. OpenSearch misses both. [Earlier work](two-rules-for-text.md) mended Lucene's tangled output case by case, gave wrong hits, and was taken back.

There are two faults. A search analyzer can tangle the query, which loses nothing for good. An index's analyzer moves a stored word by an amount that depends on the words around it, which the query does not know.

## The options

| Option | Why, or why not |
|---|---|
| Refuse such analyzers | One analyzer with `synonym` for both sides is what many shops send, and stored indices would stay wrong |
| Index better positions | It mends only new indices, and would lose hits that OpenSearch finds |
| Search each form of the phrase as it would be indexed | It finds other forms, but not a phrase that begins inside an entry |
| Do so for every entry that overlaps either end | Exact, and reads no source. But the phrases are the product of the forms and both sets of entries, and it needs an index of the entries' suffixes. Not built |
| **Analyze without the tangling, and let the source decide** | Chosen |

Each analyzer has an *untangled* form. It adds synonyms as paths, leaves out the steps that only renumber or join words, and gives a word delimiter one token at a time. For a query that is enough: its graph is searched beside Lucene's reading, for `match` too.

If the field is indexed with synonyms, the positions only name candidates, by a slop as wide as the rules can move a word. For each candidate that no other reading finds, the field's text is analyzed again from the source, and the phrase is looked for along that graph's paths. A table of each word's widest rule spares phrases that no rule touches, and indices whose synonyms are all single words.

A phrase may not begin or end inside a document's synonym, or `apple tv` would find `ny tv`. The new reading matches only what the others miss, so no score of an existing hit changes. A `match` scores it as one word.

## Evidence

`RandomSynonymsTest` draws rules and texts for 26 pairs of analyzers. Each form of a phrase, and each run of a document's own words, must be found. Without the change all 26 pairs fail. With it, 60 seeds for each gave no phrase that missed. A judge that analyzes nothing checks each added hit, and `WordRulesTest` kept both of its rules over 1,000 seeds. `TangledSynonymsTest` has the five former cases on real shards, with nested objects, arrays, `copy_to` and highlights.

`aTextFindsNoOtherText` had allowed only Lucene's hits and the text as it is indexed, so it forbade the right answer. It now also allows a document of which some form has some form of the text.

## Wrong guesses

- *A wide slop always names the candidates.* `unique` drops a word's second occurrence, so a phrase that repeats a word found none. Chains with several steps that move words now ask only that a document has the words.
- *The same work mends `match`.* It does on the query's side. But `match` turns a synonym of several words into a phrase, which a tangled index can still miss. Reading sources for the commonest query seemed too dear, so that stayed open until [the last gaps](last-gaps-in-text.md).

## What it costs

One run on busy cores, of counts over 20,000 texts of 12 words from a vocabulary of 64. The field is indexed with `synonym_graph` and `flatten_graph`. Times are medians, and include the client's.

| 49 phrases of two words | Before | Now |
|---|---|---|
| The first word is part of an entry | 2,661 hits, 9 ms | 2,709 hits, 31 ms |
| No rule has either word | 2,656 hits, 9 ms | 2,656 hits, 8 ms |

The cost grows with the documents that nearly have the phrase. On a shard of millions that may be seconds, which we did not measure. Moving the synonyms to the search analyzer ends it.

Fields that are indexed without synonyms read no source. `cjk_bigram` and shingles without unigrams needed [another way](last-gaps-in-text.md).
