# One byte order mark stopped an export

**Found by** an independent test of clients and tools.

**How it showed.** An index in OpenSearch could not be exported if one document had been sent with a byte order mark or a comment.

**Cause.** OpenSearch copies such bytes into its answer, which is then not JSON.

**Fix.** They are blanked before the page is read. Letting Jackson skip comments would not do: a source is copied as it was written, and onto one line.

**Cost.** One more pass over each page.

**Test.** `OpenSearchExportTest.aSourceWithAByteOrderMarkAndCommentsBecomesJson`.
