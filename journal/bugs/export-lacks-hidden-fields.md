# An export lacked the fields that a mapping hides

**Found by** sending oddly spelled sources through every way of copying an index.

**How it showed.** With `_source.excludes` in the mapping, `sluice export` and `load` exited with 0, and the new index lacked those fields. `_reindex`, rebuilds and rewinds kept them.

**Cause.** An export is a scroll, and the mapping limited every answer.

**Fix.** A search may ask for `hidden_source`. The export does so if the server is Sluice and a mapping hides something. A warning would have left the loss, and lifting the mapping's limit meanwhile would have shown the fields to every client.

**Test.** `MigrationIT`.
