# A damaged owner record or head outlived its deleted index

**Found by** an independent test of the operator's tools.

**How it showed.** After the index was deleted, health stayed yellow with `cleanup is held up`, and its files and the dead writer's packs stayed for ever.

**Cause.** Retiring a shard is a takeover, which reads both objects. Cleanup needs a writer's head to know which shards may need its packs.

**Fix.** A retirement that meets damage twice writes the tombstone over the record that it read. A dead writer's damaged head is replaced by an empty, sealed one once every shard in the catalog has settled under another writer, and cleanup then goes on as usual. The old seal stays, and the writer's own `If-Match` fails, so a paused process gains nothing.

A damaged head whose writer has no packs or slots left is never looked at, so only `verify` names it.

**Cost.** While such a head waits, up to two reads for each shard in each round of cleanup.

**Test.** `DamagedRecordsIT.nothingIsLeftOfADeletedIndex`.
