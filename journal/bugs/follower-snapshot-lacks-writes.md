# A follower's snapshot lacked acknowledged writes

**Found by** an independent test of the operator's tools.

**How it showed.** With the link cut, a follower that refused searches still gave a successful snapshot and clone, each 50 writes short. A refresh interval of 30 s did the same with no fault.

**Cause.** They took whatever the importer had last published, without its tail.

**Fix.** They wait for a checkpoint with every write from before they began, and fail if the link is cut or an operator has paused the index. One that its leader no longer feeds is copied as it is. `sluice export` waits likewise, by `_status`.

**Cost.** A follower's snapshot takes up to one of the leader's refresh intervals longer.

**Test.** `RegionsIT.aFollowersCloneWaitsForWritesThatTheLeaderHasNotPublished`.
