# Rot in a file of delete markers was copied under a fresh checksum

**Found by** an independent test of the operator's tools.

**How it showed.** One bit changed in a primary's `.gone` file, and more deletes followed. On a wiped node, version 50 of an item that had been deleted at version 100 got a 201.

**Cause.** Look-ups and rewrites read the mapped bytes unchecked, and the rewrite deleted the damaged file before the patrol came. We had missed it when we [checked ids](rot-became-permanent.md), by thinking only of segments.

**Fix.** The file is read once against its checksum when it is opened, and each 256 bytes then have one in memory. A read that fails gives up the shard, and has its files checked at once. Files of deletes and rows, which are read whole, had the same gap between their download and their use, and are now checked as they are read.

**Cost.** Heap of 1.6% of the marker files, and a copy and a checksum for each step of a look-up.

**Test.** `RotTest.aDeleteMarkerThatRotHidesRevivesNothing` and `changesInPlaceAreNotLoadedFromADamagedFile`.
