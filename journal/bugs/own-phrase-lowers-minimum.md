# A text searched as it was indexed lowered `minimum_should_match`

**Found by** a developer, while checking [another fix](own-words-lost-after-synonyms.md) for wrong hits.

**How it showed.** With `word_delimiter_graph` at indexing, the `query_string` `wi-fi hub stand title:oak` with a minimum of 75% found `oak table`.

**Cause.** The text [as it was indexed](indexed-synonyms-phrase.md) is one phrase. Beside the other clause it made a list of two, of which 75% is one.
Also, [the check for too few words](own-words-meet-any-minimum.md) counted a synonym's words as the text's, and left out `cross_fields`.

**Fix.** The phrase counts for its words, or for the usual reading's clauses if those are fewer. In a query string it is required in its reading, and the other clauses make up the rest of the minimum.

**Cost.** With a minimum above one, a query string with several such runs of words finds them as they were indexed only all together.

**Test.** `FurtherReadingTest.inAQueryStringTheTextAsIndexedLowersNoMinimum`.
