# A half-filled target stayed open if its definition was damaged when its rebuild ended

**Found by** an independent test of the operator's tools.

**How it showed.** The stuck rebuild was cancelled, and the definition was put back. The target then answered searches, clones and snapshots with 9 of its 1,000 documents.

**Cause.** That an index is closed and unfinished is written in its definition. A damaged one cannot be changed, so it was passed over, and the rebuild left the catalog all the same.

**Fix.** The index's entry in the catalog is marked `abandoned`, which counts as closed and unfinished. The first change of the catalog after the repair moves that into the definition, and a follower waits for it. Deleting the target would have been simpler, but after its source's deletion it may be all that is left.

**Cost.** A critical tagged field. Below feature level 4 the cancellation waits, and the source's deletion gets a 503, until the target is mended or deleted.

**Test.** `CatalogRulesTest.aTargetThatWasDamagedWhenItsRebuildEndedIsClosedOnceItIsMended`.
