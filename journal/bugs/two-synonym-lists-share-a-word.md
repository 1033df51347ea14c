# A text missed itself if two lists of synonyms shared one of its words

**Found by** an independent test of text queries. Release 0.2.0 has it too.

**How it showed.** With `sofa, couch` and then `sofa, settee` in the search analyzer, `red sofa` did not find itself as a phrase or with `and`.

**Cause.** Lucene's second filter lays the forms of one position one after another. Our own graph was right, but was used only if the first list had made a token longer than one position.

**Fix.** It is also used if a word of a matched entry has other forms.

**Cost.** None for other texts.

**Test.** `SynonymPathsTest.twoListsMayShareAWord`.
