# Before shingles, a stemmed synonym and some combinations of synonyms were missed

**Found by** trying two doubts that [the design](../last-gaps-in-text.md) had noted, on a real node.

**How it showed.** The search analyzer has synonyms and then shingles without unigrams. After `porter_stem`, `settled price` did not find its synonym "agreed price". And the query string `big tv "and red" red sofa`, with a minimum of 100% and three forms each of `tv` and `sofa`, found three of the nine documents. OpenSearch finds none of them.

**Cause.** Such a text is written out with each choice of synonyms, and analyzed again. A rule's words are stems already, and the stem `agre` became `agr`. In a query string, the second form of one run was only ever joined with the second of another.

**Fix.** Where the synonyms' filter stood, `VerbatimFilter` gives a rule's words back as they were written out. `WordRuns` takes every combination.

**Cost.** Only for such analyzers. The limit of 256 combinations now covers all runs of a query string with a minimum.

**Test.** `JoinedSynonymsTest`.
