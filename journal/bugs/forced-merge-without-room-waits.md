# A `_forcemerge` that could not fit was refused only after 30 s

**Found by** an independent test of the core.

**How it showed.** The call waited, and then got a 503.

**Cause.** The primary's 429 reached the router as an unknown outcome, which it tries again.

**Fix.** The primary answers with a refusal, and the router passes that on.

**Cost.** None.

**Tests.** `DeliveryTest.aMergeThatHasNoRoomIsRefusedAtOnce`, and `FullDiskTest.aMergeWaitsForRoomAndHealthSaysSo`.
