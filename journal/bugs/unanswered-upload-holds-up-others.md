# An upload that got no answer gave its writer's other shards 429s for 20 s

**Found by** a run of [the fix for failing uploads](stuck-upload-stopped-its-writer.md).

**How it showed.** The store swallowed one shard's large flush. The log filled, and the shard was slow to forfeit.

**Cause.** The forfeit was considered only when a try failed, and needed at least four. Each try waits twice as long as the last.

**Fix.** `StuckUpload` is also asked while a try waits. Once one has failed, the shard forfeits if it has held back the log for 5 s, the log is full, and another shard that is being written would gain. Two things must show that the upload itself is at fault. It has taken in no byte for 2 s, so a slow one is left to finish. And heads have been stored promptly throughout, so a try that was lost in an outage costs no failover.

**On real processes.** With one index's uploads swallowed under a load, another index's writes were held or refused for 3.5 s, against 19.4 s on 0.4.0. Each was one run.

**Cost.** Up to one more head a second in those 5 s, and a count of each read of a file that is uploaded. A slow store behind a proxy that takes in whole bodies looks unanswered, and can cost that shard a failover.

**Test.** `StuckUploadTest`.
