# A switch undid settings, and lifted a block

**Found by** an independent check, and then an independent test of rebuilds.

**How it showed.** A write block, replicas, a history, a schedule and new synonyms were acknowledged during a rebuild. After the switch the alias had none of them.

**Cause.** The target took the source's settings once, at the start, and left the blocks out. A mapping's option that went back to its default was not passed on either.

**Fix.** The target has the blocks, and `PassedSettings` gives it each later change in the same change of the catalog, wherever the two had agreed. A switch that cannot be made, as from a closed source, gets a 409 with the reason.

**What was dropped.** Deriving the settings again at the switch. A longer `gc_deletes` or a higher limit is needed while copying, and what an operator had set on the target would be lost.

**Cost.** A rebuild of a blocked index gives a blocked one, unless its body says otherwise. A change that a node of 0.4.0 takes during an upgrade is not passed on.

**Test.** `RebuildOrderTest` compares the two over random changes. `DuringRebuildIT` has the switch.
