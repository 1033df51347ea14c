# A change did not wait out a node that became absent during it

**Found by** an independent test of the core.

**How it showed.** A node refused one peer's connections, and 1.7 s later the controller's. An alias swap was acknowledged, and for 0.8 s that node still answered gets from the old index.

**Cause.** The wait for an absent node's lease began when the change was stored. The lease runs from the controller's last probe, which can be any time later.

**Fix.** The wait begins with the telling that all live nodes confirm. Each node that lacks the change is absent by then.

**Cost.** Such a change takes up to 1.5 s longer.

**Test.** `CatalogEditorTest.aNodeThatTurnsAbsentDuringAChangeHasItsWholeLease`.
