# A phrase with `slop` and several synonyms was refused

**Found by** a comparison with 0.2.0, in which each text must find itself under random chains of filters.

**How it showed.** Six times `ny` under `ny, the big apple, new york, new york city` got a 400, and two or three did if `edge_ngram` followed. 0.2.0 had answered some, because it lost forms.

**Cause.** Lucene needs one phrase for each combination. [The chain of spans](synonym-paths-multiply.md) had no slop, since Lucene's lets words change places, and no two may use one position.

**Fix.** `ChainMatcher` replaces that chain, for any slop. It fixes a start, and follows all ways at once, each word taking the first free position within the slop. A miss tells how far the start must move.
Which positions are taken is tracked only for terms that a match has tried to use twice; tracking all would multiply the states by the n-grams of each word.
A query that has clauses enough still runs Lucene's phrases, and keeps its scores. One that has not is compiled a second time, with chains.

Our first version recorded offsets only if asked for them, and every highlight failed: Lucene's highlighter asks for positions, and adds the offsets beneath. The comparison found that, and no test of ours had.

**Cost.** A chain keeps the positions of one document in memory, and claims them. As an exact phrase does, it scores by the rarity of all its forms together.
A prefix whose terms share a position now counts as one match there, which lowers some scores on n-grams. Speed was not measured.

**Test.** `RandomSynonymsTest`, and in `SynonymPathsTest` `aPhraseWithSlopGrowsWithTheSumOfItsSynonyms`, which compares with Lucene's 4,096 phrases. They fail without the fix.
