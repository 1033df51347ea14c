# A merge waited for ever after its replica moved

**Found by** an independent test of the bucket and the disks.

**How it showed.** `_forcemerge` never answered, with health green.

**Cause.** A loading copy stops the download of any merge that has a file which its checkpoint needs. That was meant for the merge's own segment, but a dictionary is shared, and nothing started the download again.

**Fix.** After each checkpoint, the copy goes on with every stopped merge that is still pending.

**Cost.** None.

**Test.** `StuckWorkTest.aLoadingCopyFetchesAMergeThatSharesAFileWithItsCheckpoint`.
