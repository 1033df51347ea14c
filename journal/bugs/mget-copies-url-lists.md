# A multi-get of 70 KB ended a node

**Found by** an independent stress test.

**How it showed.** 10,000 ids with 2,500 `stored_fields` in the URL made 25 million strings.

**Cause.** Each entry parsed the URL again.

**Fix.** The URL is parsed once, and the entries share its lists.

**Cost.** None.

**Test.** `LargeReadsIT.theEntriesOfAMultiGetShareTheListsOfItsUrl`.
