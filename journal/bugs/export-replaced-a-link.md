# An export replaced the link that named its file

**Found by** an independent test of clients and tools.

**How it showed.** `sluice export` to a symbolic link exited with 0, and the file behind the link kept the old export.

**Cause.** The check for an ordinary file followed links, and the final move did not.

**Fix.** The temporary file is made beside what the link leads to, and replaces that.

**Cost.** None.

**Test.** `OpenSearchExportTest.aLinkStaysAndItsFileIsReplaced`.
