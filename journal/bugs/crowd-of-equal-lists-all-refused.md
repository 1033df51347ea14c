# A crowd of equal searches with a long list was refused to the last one

**Found by** the test suite, in one run of two.

**How it showed.** 64 clients sent one list of 60,000 numbers, and all got the same 429, word for word. It was never released.

**Cause.** Equal searches wait for one run, and their bodies had filled the budget. Since [lists are claimed](queries-compiled-for-each-index.md), that run needed 3 MB more, and its refusal went to all. That is by reading: the failure did not come again in two more runs.

**Fix.** A search's first list counts as paid by its body, as it did before. A shared run that needs much memory for something else can still be refused with all who wait for it.

**Cost.** None.

**Test.** `QueryMemoryTest.aSearchClaimsOnlyTheListsAfterItsFirst`, and `MemoryIT` unchanged.
