# A write that got a 403 had created its index

**Found by** an independent test of jobs and templates.

**How it showed.** A template set `index.blocks.write`. A write or `_reindex` to a missing index that matched it got a 403, and left the index and its aliases behind.

**Cause.** A first write was tried against the new index's mapping, and not against its blocks.

**Fix.** The change that creates an index for a write refuses one that would take no writes, by the templates of the catalog that it enters. If the index is blocked or deleted just after its creation, the write gets a 503.

**Cost.** None.

**Test.** `CatalogEditorTest.aWriteCreatesNoIndexThatItsTemplateWouldBlock`.
