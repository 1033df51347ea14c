# One accepted document failed the export of its index

**Found by** an independent test of the operator's tools.

**How it showed.** A document 98 levels deep ended `export` with an error about nesting.

**Cause.** The answer, and in `load` the exported hit, were read with the limit of a single document, though they add levels of their own.

**Fix.** Both are read with a wider limit. The node still judges each document.

**Cost.** None.

**Test.** `LoadIT.theDeepestDocumentIsExportedAndLoaded`.
