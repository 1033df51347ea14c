# `export` failed on an index with a small `max_result_window`

**Found by** an independent test of the tools.

**How it showed.** The first page got a 400, and the command gave up.

**Cause.** It tried smaller pages only if they had too many bytes.

**Fix.** It does so for this refusal too.

**Cost.** None.

**Test.** `MigrationIT.anExportKeepsToASmallResultWindow`.
