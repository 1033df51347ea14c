# `load` turned half a surrogate pair in an id into `?`

**Found by** an independent test of the operator's tools.

**How it showed.** Two lines whose ids ended in half an emoji overwrote each other, and the document `mug?`, with exit 0.

**Cause.** The bulk was encoded as UTF-8 by a call that replaces what it cannot encode, so the node never saw the id that it would have refused.

**Fix.** A line whose id or routing key cannot be encoded is rejected by number.

**Cost.** None.

**Test.** `LoadIT.halfASurrogatePairIsNoId`.
