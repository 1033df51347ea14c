# Kept counts outlived their dictionary, and gave wrong facets or ended the node

**Found by** an independent test of searches, as two bugs.

**How it showed.** On a keyword whose values pass a sixteenth of the heap, a repeated facet lost a shard's counts after an update. With no writes, eight clients' facets ran the node out of heap while the ledger showed a tenth of it.

**Cause.** Such a dictionary is dropped and begun again, and the counts that used it were swept once. A search under way then kept its count, and with it the whole dictionary. Correcting that count by the new ids turned the old ones into terms, but left out the list in which a kept count has all its documents.

**Fix.** A dictionary knows that it has been dropped, and a count is checked for that after it is stored. Turning ids into terms includes the list, since a drop can still come during a correction. A running search no longer remembers the dictionaries that it has done with.

Our first two tests passed without the fix. Their queries had so few matches that no count was kept.

**Cost.** Facets on such a field are counted afresh each time.

**Test.** `CountingTest.noKeptCountOutlastsItsDictionary`.
