# Wide unfinished phrases, each also searched as indexed, ended a node

**Found by** an independent test of [the fix that widened it](own-words-use-up-clauses.md).

**How it showed.** Five hundred `match_phrase_prefix` clauses with 1,000 endings each, on a field indexed with `word_delimiter_graph`, ran a node of 384 MB out of memory.

**Cause.** A phrase claims memory as it is opened, but all phrases have their terms by then. The usual readings alone just fitted, and the further ones doubled them. The [fix for spans](hidden-endings-end-node.md) missed this, since a plain phrase is one leaf.

**Fix.** A further reading with more than the default 50 endings claims them as it is rewritten, for both readings.

**Cost.** Such a search gets a 413 on a small heap. Release 0.2.0 answered it.

**Test.** `FurtherReadingTest.soAreThoseOfAPlainPhrase`.
