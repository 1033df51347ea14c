# Searching a text as it was indexed uses up clauses, and is not highlighted (open)

**Found by** an independent test of [that reading](own-words-wrong-hits.md).

**How it shows.** With `word_delimiter_graph` at indexing, a `bool` of part numbers gets a 400 from 342 `match` clauses on, where 0.2.0 took 512. With n-grams too, a `phrase_prefix` of 8 words in 21 fields gets one. A hit that only this reading finds has no highlight.

**Cause,** by reading. The reading is added even where the usual query finds the text, and an unfinished phrase counts each of its n-grams.

**Fix.** None has been tried yet.

**Test.** `known-issues/own-words-use-up-clauses.py`, `known-issues/unfinished-phrase-too-many-clauses.py`, `known-issues/own-words-hit-not-highlighted.py`.
