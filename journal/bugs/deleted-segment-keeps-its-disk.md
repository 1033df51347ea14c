# A deleted segment kept its room for minutes

**Found by** an independent test of merge waves.

**How it showed.** Thirty seconds after its index was deleted, a node still held the segment open, where `du` does not show it.

**Cause.** The slow check of a file read it to its end at 10 MB/s, whether or not it was still in the folder.

**Fix.** The check ends at its next 256 KiB once the file is deleted or its folder is closed.

**Cost.** None.

**Tests.** `FileAuditTest`.
