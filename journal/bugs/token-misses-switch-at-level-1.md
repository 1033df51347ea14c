# At feature level 1, a stale copy still answered a token after a switch

**Found by** an independent test of upgrades and tools.

**How it showed.** As in [the first find](token-misses-switched-target.md), on a cluster whose level had not been raised by the time of the switch.

**Cause.** That fix went by the target's lineage, which only level 2 stores.

**Fix.** An index with no lineage may have replaced any whose sequence numbers start lower, or that has been deleted. A token of such an index is served only by fresh copies.

**Cost.** While the store is down, a search of such a target gets a 503 for the token of an unrelated index too.

**Test.** `SwitchedTokensTest`.
