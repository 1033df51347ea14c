# Nothing could be exported after two forced promotions

**Found by** the author of the second region, who listed it as a limit.

**How it showed.** One region was forced, and then the other, without following it first. `export-left-behind` refused.

**Cause.** It compared the fenced index with the later promotion's snapshot. That has writes which the fenced index never had, and which would have looked deleted.

**Fix.** It compares with the snapshot of the fenced index's own promotion, which is the last state that both had. An id that the other region has written or deleted since then stays in the file, with a condition that gives a 409.

**Cost.** One more pass over the new leader's ids. It still refuses if that snapshot is gone.

**Test.** `RegionsIT.afterTwoForcedPromotionsTheFileUndoesNothingOfTheLaterRegion`.
