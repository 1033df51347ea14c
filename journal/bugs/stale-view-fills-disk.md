# A returning replica never served, since its stale view filled the disk

**Found by** an independent test of the core.

**How it showed.** After a pause in which its shard was rewritten, it failed with "No space left on device" for good, though a restart cured it.

**Cause.** The last view pinned the old files, though it could no longer serve.

**Fix.** A copy that does not serve, and that its disk has failed three times, closes. It is opened again with no view, and deletes the old files first, as after a restart.

**Cost.** That copy checks the files that it keeps once more.

**Test.** `StuckWorkTest.aCopyLetsGoOfAStaleViewThatFillsItsDisk`.
