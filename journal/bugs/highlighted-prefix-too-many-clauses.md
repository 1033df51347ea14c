# One text with many words under a prefix failed a highlighted search

**Found by** a review of open leads in highlighting. Release 0.2.0 has it too.

**How it showed.** A `match_phrase_prefix` of `oak d` got a 400 `too_many_clauses` when a hit's text had 10,000 distinct words that start with `d`, and only with `highlight`.

**Cause.** For highlighting, the last word stood for every such word in the text, and Lucene allows 1,024 clauses.

**Fix.** It stands for the text's first ones in the order of terms, as many as fit. The search takes the shard's first `max_expansions`, so the words by which a text matched are among them, unless that is set within a few of 1,024.

**Cost.** Later endings in such a text are not marked.

**Test.** `HighlightTest.anUnfinishedPhraseIsMarkedInATextWithThousandsOfEndings`.
