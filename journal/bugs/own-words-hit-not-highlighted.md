# A phrase that was found as it was indexed had no highlight

**Found by** an independent test of [that reading](own-words-wrong-hits.md). No release has it.

**How it showed.** With `word_delimiter_graph` at indexing only, `wi-fi router` found that text and marked nothing.

**Cause.** That reading has several terms at one position. Lucene's highlighter turns a phrase into spans that must follow each other.

**Fix.** `PhraseSpans` makes the spans, and asks for all the terms of a position together. An unfinished phrase uses it too.

**Cost.** None known.

**Test.** `HighlightTest.aPhraseThatIsFoundAsItWasIndexedIsMarkedThereOnly`, which fails without the fix.
