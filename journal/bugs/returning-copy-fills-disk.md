# A copy that returned to a few old files filled its disk

**Found by** an independent test of open leads.

**How it showed.** A node came back to a shard that had outgrown its disk. The download took the last byte, and a small index beside it took no write or delete.

**Cause.** Only a copy with an empty folder claimed room, for fear that a replica of a full shard could never catch up. A follower's downloads and its tail claimed none either.

**Fix.** Every load claims what it lacks, and so does every single download, in `FileIntake`. One that is not a new copy's may take the room for rewriting, so it still catches up on a full disk. A follower's tail that has no room waits, and its primary stays. With only that, a follower whose leader outgrew its disk stopped 2 MB from the end, and had no room for the leader's shrunken segment afterwards. So it now stops growing at the reserve.

**Cost.** Each downloaded file measures the disk once.

**Tests.** `NewCopyRoomTest` and `FollowersDiskTest`.
