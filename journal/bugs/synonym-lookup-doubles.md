# Each word with two equal forms doubled the lookup of a synonym

**Found by** a reading of `SynonymPaths`. It was not released.

**How it showed.** With a filter ahead of `synonym_graph` that leaves a word twice at its position, a query with an entry of 24 words got a 400 for too many steps.

**Cause.** The lookup followed every path that spelled the entry.

**Fix.** It goes on from each node once for each run of words.

**Cost.** None.

**Test.** `SynonymsAfterFiltersTest.anEntryIsFollowedOnceThoughManyFormsSpellIt`, which fails without the fix.
