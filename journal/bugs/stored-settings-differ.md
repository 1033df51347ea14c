# Settings were stored with other text than was accepted

**Found by** an independent test of the write path.

**How it showed.** A `pattern_replace` with `\ud83d[\ude00-\ude4f]` was accepted, and stored as `?[?-?]`. After a restart no node could compile the
definition that the log named, so the shard stayed red even when the setting was mended.

**Cause.** UTF-8 cannot hold half a surrogate pair, and Java writes `?` for it. The node that stored the change kept the original. The check before
storing asked only whether the bytes parse.

**Fix.** That check now encodes the change with an encoder that refuses such text, so it covers every string in the catalog: settings, mappings,
aliases and snapshots. Escaping the halves would have kept them, but Lucene cannot keep them in a field's name, and Java's patterns do not match
half a pair, so the setting would not have done what its author meant. For a bucket that is spoiled already, a replay takes the newest definition in
place of one that does not compile, so mending the setting brings the writes back.

**Cost.** None.

**Test.** `ChangeBatchTest`, and `WriteMemoryTest.aLogWhoseDefinitionWasStoredSpoiledIsReplayedOnceTheSettingsAreMended`.
