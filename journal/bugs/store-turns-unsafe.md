# A store that turned unsafe lost writes until its next test

**Narrowed, and not fixed.**

**Found by** a reading of the manual, which admitted it.

**How it showed.** The store began to ignore conditions. Two nodes each created an index, the slower catalog replaced the other, and an acknowledged document was gone after a restart. Replication that takes writes at two sites was never detected.

**Cause.** The store was tested once a minute, and by each node alone.

**Fix.** Conditions decide something only where two nodes contest a key. So a node races four PUTs just before it changes the catalog or seals a writer, and sends nothing if two win. The controller also creates a key and has each node that joins try the same, which a node at another site is allowed to. Our first version let a node with the wrong bucket, in its few seconds before it is expelled, stop the whole cluster's writes; `PartialStoreIT` showed it. Only a node of the same cluster now answers.

That left a write that kept failing. It was sent again for up to 30 s after its test, over whatever another node had stored meanwhile. From its third failure it now [reads the key before each try](lost-claim-never-ends.md). The case of a catalog that fails until the store turns lost its document before, and kept it in three runs of three.

A store that ignored conditions only for the catalog passed every test, so its loss was silent and could repeat. Each catalog lists the ids of its last 64 changes. A node that meets two ids for one version now stops all writes, as a failed test does. The change is lost all the same.

**What remains.** A test speaks for the instant at which it ran. A write that is on its way as the store turns is judged by the unsafe store, and so is one of a deposed writer that wakes later. A race is a sample, so a store that only sometimes fails can pass it: MinIO with two pools, or an old one without a read quorum.
Reading back after the write does not help, since the loser's bytes are gone by then and its client has its answer. Only agreement that does not use the store's conditions would close this, and the design has none: that is what lets the coordinator be wrong or down.
The node whose catalog was replaced could store its change again. But it may be gone by then, and both changes were acknowledged and may conflict, as two indices of one name do.

No check around that PUT can help. The held one carries a whole catalog, lands after the other's client has its answer, and every node may die in that instant. So the acknowledged change would have to survive under a key that no other node writes, and a new node would have to find that key with no shared object and with listings that may be stale. Agreement over plain keys needs a fixed set of members for that, which a cluster that comes back under any names does not have.

An old MinIO with one pool skips conditions only while it lacks a read quorum. Until then it answers every request as a fixed one does, and a client cannot take its drives away. So no test shows it beforehand. A catalog that it replaces is now noticed afterwards, and a replaced head, slot or owner record is not.

**Cost.** Five requests and a round trip, at most 0.5 s, for each change of the catalog and each failover. Three requests for each node that joins.

**Test.** `StoreTurnsUnsafeIT`, `ConditionWatchTest`, `StuckConditionalWriteTest`, `BucketCatalogTest.aCatalogThatReplacesAConfirmedChangeStopsWrites`. `known-issues/store-turns-unsafe.py` and `store-turns-under-a-write.py` show what remains. They were deleted for a time, when the promises had made that an assumption.
