# A text missed itself if `stop`, `unique` or `shingle` followed the synonyms

**Found by** a comparison in which each text must find itself. 0.2.0 has it too. An earlier cure [gave wrong hits](own-words-wrong-hits.md).

**How it showed.** With `synonym` and then `stop` in the search analyzer, the phrase `tv in new york` missed that text. So did `new york tv`, with `unique` or `shingle` after `synonym_graph`.

**Cause.** A text is not searched [as it was indexed](indexed-synonyms-phrase.md) if a rule replaces its words. In the analyzer's last tokens, a word that a later filter had dropped or joined looked replaced.

**Fix.** The analyzer is run up to its last synonym filter, with and without the synonyms. If the text's own tokens are the same, nothing was replaced.
The text is then searched as it was indexed, provided that the whole analyzer without synonyms makes a phrase that finds it.

**What failed.** Adding that reading wherever the query's tokens missed the text, without the last condition, let `wide f wide` find `wide f` if only indexing had `unique`.
The wider use also brought out [wrong hits under a minimum](own-phrase-lowers-minimum.md).

**Checked** on real nodes with 57,960 random queries under 23 pairs of analyzers, against the build before it. 6,486 gained hits, and none of those had a replaced word.
All but 11 gained only what the query finds without synonyms. Those had a `minimum_should_match` of 2, for a text that is indexed as two or more words and searched as one. Their new hits have the whole text.

**Since [taken back](../two-rules-for-text.md),** and never complete. Under those filters a phrase can miss *another* form of its words. A text can miss itself if a rule replaces any of its words,
even with a list that has that word again, or if `flatten_graph` follows `stop`.

**Cost.** Such a query analyzes its text three or six times more. Not measured. A hit that other words found too may score higher.

**Test.** Six more pairs of analyzers in `RandomSynonymsTest.aTextFindsItself`, and `FurtherReadingTest.aTextWhoseOwnWordIsReplacedDoesNotFindItself`, which fail without the fix.
We tried `aTextFindsNoOtherText` on five deliberate mistakes. It had no replacing rule before those filters, and accepted one term of a position for all. It now rejects all five.
