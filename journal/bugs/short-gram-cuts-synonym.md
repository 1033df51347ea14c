# `edge_ngram` cut a synonym that had a short word

**Found by** an independent test of the synonym fixes. 0.2.0 has it too.

**How it showed.** With `t shirt, tee` and then `edge_ngram` with `min_gram` 2, `t shirt` found `tee` but not its own text.

**Cause.** The filter drops `t`, which cuts that path of the graph, and `WordGraph` never saw the word.

**Fix.** For a query, `ShortWordsFilter` marks such a word as dropped and pads it, so that Lucene's filter lets it through. The grams of a word are now one step of a path, where each had made a path of its own.

Dropping the word ahead of Lucene's filter was ruled out: that filter counts the empty positions at a value's end by itself, so indexing would have changed.

**Cost.** Such an analyzer reads each query's text twice.

**Test.** The rows with `edges` in `RandomSynonymsTest`, which fail without the fix.
