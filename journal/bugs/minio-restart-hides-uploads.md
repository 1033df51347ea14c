# After MinIO restarted, cleanup never found an unfinished upload

**Found by** an independent review of the code, and then on MinIO.

**How it showed.** 13 MB of parts stayed after a node died in an upload and MinIO restarted.

**Cause.** MinIO lists a bucket's uploads from memory, and from its drives only those of one exact key.

**Fix.** An empty object notes each of a shard's uploads in parts before it begins. It is numbered as one of the shard's objects, so the rules for orphans cover it, and whoever deletes it first aborts the uploads of the key that it stands for. Guessing the keys near a dead writer's last would not do: a long merge can be any distance behind. 

**Cost.** Three small requests for each object of over 64 MB.

**Test.** `StuckWorkTest.anUploadThatTheStoreListsOnlyByItsKeyIsAborted`, `MinioLeftoversIT.anUploadIsFoundByItsKeyAfterARestart`.
