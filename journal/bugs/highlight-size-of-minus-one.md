# A highlight's size of -1 was refused

**Found by** a comparison of answers with OpenSearch 3.5.

**How it showed.** `fragment_size: -1` got a 400, as did `number_of_fragments` and `no_match_size`. 0.4.0 does the same.

**Cause.** The parser took only sizes from 0. OpenSearch reads -1 as not given, so a field inherits the shared value or the default.

**Fix.** So does Sluice. Lower numbers still get a 400.

**Cost.** None.

**Test.** `HighlightTest.aSizeOfMinusOneIsNotGiven`.
