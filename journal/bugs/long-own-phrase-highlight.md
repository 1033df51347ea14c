# A long phrase gets a 400 if it is highlighted (open)

**Found by** an independent test of [another fix](own-words-lost-after-synonyms.md).

**How it showed.** With `shingle` after `synonym_graph`, a phrase of 240 words finds its own text, but gets `too_many_clauses` with `highlight`. Before that fix it found nothing, which was worse.

**Cause.** Not found. Probably the highlighter counts the terms of both readings together. No fix has been tried.

**Test.** `known-issues/long-own-phrase-highlight.py`.
