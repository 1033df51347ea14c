# `export` failed on documents of 40 KB

**Found by** an independent test of the operator's tools.

**How it showed.** With its defaults it exited with 1, and told the user to change `size`, an option that it does not have.

**Cause.** A thousand such documents are more than one answer may hold, and the refusal was passed on.

**Fix.** It starts again with a quarter of the page size, down to one document, which always fits. A scroll's size cannot change on the way.

**Cost.** What was read until then is read again, at most five times with the default.

**Test.** `MigrationIT.anExportTakesSmallerPagesOnceItMeetsLargeDocuments`.
