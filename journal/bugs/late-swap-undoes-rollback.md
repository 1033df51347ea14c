# A failed alias swap undid its acknowledged rollback

**Found by** an independent test of the core.

**How it showed.** The store held a swap's PUT, so the swap got a 503. Pointing the alias back was acknowledged. Then the PUT landed, and the alias moved.

**Cause.** A change that was in place already stored nothing, so the held PUT's `If-Match` still held. The same went for a rollback that got a 404, and a creation that got "already exists".

**Fix.** All three now write the catalog. Doing so only while a PUT is in doubt would not do, since no node knows of another's doubts. New fields, first writes and the cluster's own changes still skip the write.

**Cost.** One PUT and a new catalog version for each such request, and a 503 while the store takes no writes.

**Test.** `BucketCatalogTest.anAnswerThatThingsAreAsAskedRulesOutAnyPutInDoubt`.
