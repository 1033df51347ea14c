# An older export replaced what a load had stored

**Found by** an independent test of upgrades and tools.

**How it showed.** An index was filled with `--keep-existing`, or from an export at feature level 1. A plain load of an older export then replaced every untouched document, and exited with 0.

**Cause.** Such loads store version 0, and a line that should yield won every tie at that version: through `external_initial`, through `external_gte`, and against a document under another routing key.

**Fix.** `external_initial` yields to every document, and a line of version 0 is sent as `external`. That alone would also yield to a marker of version 0, which a load's move or a rebuild's [left-out document](left-out-marker.md) leaves. So a refused line is sent again if its id has no document.

**Cost.** One `_mget` for each batch with such refusals. Lines that are not from an export yielded too, which [lost later lines](load-keeps-first-line.md) and was taken back.

**Test.** `LoadIT.anExportYieldsToWhatALoadStoredWithoutVersions`, and `DeleteMarkersTest.anInitialVersionPassesAMarkerOfVersionZeroButNoDocument`.
