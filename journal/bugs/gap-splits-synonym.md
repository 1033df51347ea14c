# One word of a synonym matched alone, beside a stop word

**Found by** checking `synonym` followed by `stop` for wrong hits, on random rules. [The gap for a stop word](stop-word-synonym.md) caused it, and no release has that.

**How it showed.** Under `new y, york york new`, with the stop words `y` and `a`, the phrase `new y a lamp-post` found `york y a lamp-post`.

**Cause.** `synonym` lays a synonym's words over the text's next positions, and keeps no paths. Each of those that held a stop word could be a gap, so the synonym's other words were enough.

**Fix.** If the analyzer tangles paths, and two neighboring positions have synonyms, no stop word that has one becomes a gap.

**Cost.** Such a query could miss its own text, as in 0.2.0, until [a later fix](own-words-lost-after-synonyms.md).

**Test.** `RandomSynonymsTest.aTextFindsNoOtherText` with `plain stop`, which fails without the fix.
