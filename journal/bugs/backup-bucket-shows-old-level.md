# A backup bucket showed feature level 1, though it had no way back

**Found by** an independent test of upgrades and tools.

**How it showed.** A backup bucket had had a restore drill on 0.4.0, and then got a snapshot from a cluster at level 2. A cluster on it reported level 1, and 0.4.0 could not start there.

**Cause.** `copy-snapshot` writes the catalog in its source's version, as it must to keep out a release that cannot read the snapshot. Nodes write by the catalog's version, but show the roll's level.

**Fix.** A new controller's roll has at least the level that its node found in the catalog.

**Cost.** None.

**Test.** `FoundLevelTest.aRollCatchesUpWithTheLevelOfItsCatalog`.
