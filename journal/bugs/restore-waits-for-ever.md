# A restore of a damaged snapshot never answered

**Found by** an independent test of the operator's tools.

**How it showed.** With one flipped bit the wait lasted a day, and health was red with no problem.

**Cause.** A primary that could not load threw away the cause, so nothing knew it for damage. The wait looked only for failing store requests, and only on the nodes that held the shard at that instant.

**Fix.** A failed load carries its cause, with the object's key, and a missing object counts too. Health's problem lists its shards, so a wait finds it on any node. A wait also ends on a primary's lasting failure to load, such as a full disk, and a restore does not wait for a replica that has one.

**Cost.** A list in each problem of a node's status.

**Test.** `HeldUpIT.aRestoreOfADamagedSnapshotNamesTheObject`.
