# An export from a restored old leader would have deleted documents

**Found by** reading, while the check of a leader's descent was written.

**How it showed.** It had not yet. The old region comes back from a backup after a forced promotion, and is fenced. Each document that it has lost then looks like a delete that was left behind, and the file would have deleted it at the new leader.

**Cause.** The export took for granted that the old leader has all that the new one began with.

**Fix.** A forced promotion notes each shard's checkpoint, and the fence looks for those in the old leader's ancestry. If one is missing, the export and `_start` refuse. The export also refuses a document from before the promotion that the new leader never had.

**Cost.** About 20 bytes of the catalog for each shard until the fence, from feature level 4 on.

**Test.** `RegionRecoveryTest.aLeaderThatIsPutBackFromABackupPausesItsFollower`.
