# A load kept an earlier hit in place of the last one

**Found by** an independent test of the fixes to loads.

**How it showed.** An export was loaded with `--id-field _source.sku`. Of two hits with one key, the first stayed, since its `_version` was higher. Release 0.4.0 keeps the last.

**Cause.** Once [exports kept their versions](export-load-drops-versions.md), lines were also ranked by them. But a version counts the writes of the hit's own id, and starts again after a delete.

**Fix.** A hit keeps its version only if it keeps its id. A later hit for that id is raised to the earlier one's version, and so replaces it.

**Cost.** Such a document has a higher version than its line says. With `--version-field`, the highest version still wins.

**Test.** `LoadIT.theLastHitForAnIdWinsWhateverItsVersion`.
