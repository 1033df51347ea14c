# Writes were refused for memory that a refresh had freed

**Found by** the test suite.

**How it showed.** Once primaries were counted too, a second bulk on a small heap got a 429 that blamed receipts. It was never released.

**Cause.** Receipts get the room that other accounts leave, and the account of unflushed documents hears of a refresh only later.

**Fix.** The accounts are brought up to date before a refusal. Receipts may also always take a 32nd of the heap, so that no other account can stop all writes through them.

**Cost.** None while there is room.

**Test.** `AmendingTest.amendmentsThatFillTheirShareOfTheHeapAreFoldedIn`, unchanged.
