# A deleted index did not fit the nodes that had just held it

**Found by** an independent test of the operator's tools.

**How it showed.** With the catalog just over a quarter of the heap, an index was deleted. Its restore got a 429.

**Cause.** Small additions may fill the catalog to 5/16 of the heap, but a restore counted as one large addition, which gets a quarter.

**Fix.** A restore gets 5/16. It has a limit still, since a catalog that does not fit leaves no node running to undo it. So a snapshot of 0.2.0 with more aliases than that needs a larger heap, or `include_aliases: false`.

**Cost.** None.

**Test.** `ChangeBatchTest.aRestoreHasAllTheRoomThatItsIndexCouldHaveHad`.
