# Searches that each fit alone could all be refused

**Found by** an independent test of [the claims for clauses](wide-clauses-end-node.md).

**How it showed.** Sixteen equal searches of 600 ranges each went at once to a node of 384 MB with a million documents. In 5 of 16 such volleys all got a 429. Before clauses were claimed, all were answered.

**Cause.** Claims now grow clause by clause, so searches reach the budget's end together. A refused one kept its claim until it had ended, and in that moment the others found no room either.

**Fix.** Searches are refused one at a time, and the next first waits for what that frees. Now none of 20 volleys is refused whole.
[Bodies](crowd-all-refused.md) give up their claim as they are refused. A search may not, since its helpers can still be using the memory.

**Cost.** A search that finds no room may wait half a second for a refused one to end. Its refusal counts twice in `sluice_request_memory_refusals_total`, once for each try. Searches that do not fit together still get a 429.

**Test.** `MemoryBudgetTest.ofSearchesThatFillTheBudgetTogetherOneGoesOn`.
