# The watch over files took a failed open for damage

**Found by** a tester's reading of the code.

**How it showed.** In a test, a file whose stamp had changed and that could not be opened was discarded as damaged. A process with no descriptor left fails an open in that way.

**Cause.** Only the scrub and the patrol told a failed open from wrong bytes.

**Fix.** All three now do so in one place, and check the file again later.

**Cost.** None.

**Test.** `LocalFilesTest.aFileThatCannotBeOpenedJustNowIsNoDamage`.
