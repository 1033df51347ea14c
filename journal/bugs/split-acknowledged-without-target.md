# A split was acknowledged with no target

**Found by** a review of the code.

**How it showed.** A waiting `_split` said `acknowledged: true` when its time ran out, even if the target had not been created, or its failing task had just deleted it.

**Cause.** Only a recorded ending was checked.

**Fix.** With no ending, `acknowledged` says whether the target exists.

**Cost.** None.

**Test.** `DuringRebuildIT.aSplitIsNotAcknowledgedWithoutItsTarget`.
