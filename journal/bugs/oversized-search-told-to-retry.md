# A search that can never fit is told to try again

**Found by** a developer, while testing [the claims for clauses](wide-clauses-end-node.md). It is older than those.

**How it showed.** 26,000 `terms` filters on an idle node of 1 GB get a 429, where a 413 is promised. The node is unharmed.

**Cause.** A search's body and its work on the shards have separate claims on one node. `MemoryClaim.add` gives a 413 only if other claims hold under a sixteenth of the budget, and that of so large a body is more.

**Fix.** A claim's 429 carries what it needed and what the node held at that moment. The claim of the body adds its own bytes, and judges by the same rule. That happens at the gatherer and at the called end of a search's connection.
A higher threshold would give a 413 to searches that a retry would serve.

**Wrong guess.** That only the gatherer's node holds the body. A test on two nodes showed the second place.

**Cost.** Like any search that gets a 413, it is not tried on another copy.

**Test.** `MemoryIT.aLargeSearchThatCanNeverFitIsNotToldToComeAgain`, which fails without the fix, and `MemoryBudgetTest.norIsOneThatFillsItWithTwoClaims`.
