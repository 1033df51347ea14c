# Searching a text "as it was indexed" gave wrong hits

**Found by** an independent test of [that fix](indexed-synonyms-phrase.md) and [its sequel](chained-synonyms-match-misses.md). No release has it.

**How it showed.** `_delete_by_query` deleted these:

| Analysis | Query | Wrong hit |
|---|---|---|
| `hot dog, frankfurter` | `hot dog` | `dog bed for hot weather` |
| `word_delimiter_graph` at indexing | `AB-12-34` | `AB-34-12` |
| `dog => dog, pet` and `cat => cat, pet` at indexing | `dog` | `cat food` |
| `apple => iphone` in the search analyzer | `apple` | `apple juice` |

Queries that 0.2.0 answered also got a 400, for too many clauses or for a field without positions.

**Cause.** The added reading took one term of each position, which could be any synonym or n-gram. For `match` it had no positions. It ignored what the search analyzer asked for. Its test checked only for misses.

**Fix.** It is one exact phrase of *all* the tokens that indexing makes of the text, several at a position if need be. A hit so has everything that the text itself would have, in the same places.
It is added only if those tokens include every term that the search analyzer asks for, except synonyms of words that it keeps. It is left out where a plain row of words finds the text anyway.

**What failed.** For a synonym that indexing tears apart we tried Lucene's reading of the spoiled graph, limited to documents with all the words of one path. That still found `stand for tv` for `tv stand`.

**Cost.** Three of the cured misses are back, as in 0.2.0: a text's own words that `stop` drops after `synonym`, or that `unique` or `shingle` changes after `synonym_graph`, in the search analyzer only.
[A later fix](own-words-lost-after-synonyms.md) cured those.

**Test.** `RandomSynonymsTest.aTextFindsNoOtherText`, in which 12 of 13 pairs of analyzers failed without the fix, and `aTextThatIsFoundAnywayGetsNoMoreClauses` and `oneQuotedTermNeedsNoPositionsThoughIndexingSplitsIt` in `SynonymsAfterFiltersTest`.
