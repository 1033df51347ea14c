# `--no-keep-existing` stored version 0 as 1

**Found by** an independent test of the operator's tools.

**How it showed.** After an export was loaded, a feed's change at version 1 was refused as stale.

**Cause.** 0 also stood for a line without a version to keep.

**Fix.** Such a line has a value that is no version.

**Cost.** None.

**Test.** `LoadIT.anExportThatReplacesKeepsVersionZero`.
