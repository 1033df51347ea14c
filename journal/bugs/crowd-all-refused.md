# A crowd of large requests could all be refused

**Found by** the project's own crowds of large requests, and left open.

**How it showed.** Eight bulks of 26 MB were sent at once to a node with room for one. In 30 of 150 such volleys all eight got a 429.

**Cause.** A body that found no room kept what it had until its answer was made. In that moment the other bodies, on other network threads, found none either.
We had blamed requests that grow while others' bodies hold the rest, and thought that they would have to take turns.

**Fix.** A request that is refused while it arrives gives up its claim in the same atomic step, so the last always has room. Now 0 of 150 volleys are refused whole.

**What remains.** A request that needs most of the budget after it has arrived can still be refused for the bodies that come after it. Twelve clients that sent bulks of 70 MB, or documents of 11 MB, again and again with no
back-off had 4 and 13 accepted in 15 s, before this fix. That is the documented 429.

**Cost.** None.

**Test.** `MemoryBudgetTest.ofBodiesThatFillTheBudgetTogetherOneGoesOn`.
