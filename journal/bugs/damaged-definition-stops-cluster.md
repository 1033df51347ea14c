# One damaged definition kept every node from starting

**Found by** an independent test of the operator's tools.

**How it showed.** One bit of an unimportant index's definition was flipped. At the next restart every node exited, naming neither key nor index, so nobody could delete that index or restore its snapshot.

**Cause.** Loading the catalog filled in every definition or failed.

**Fix.** A definition that cannot be read gets a stand-in, and any use of its settings or mapping is a 503 that names the index and key. That is the default, so no caller can take the index for empty or unmapped, and a snapshot of it fails. The few callers that must go on ask first: listings, deletion, and the expiry of markers, which waits.
Health names the key, and each read of the catalog tries it again, so putting it back is enough.

No primary opens on a node that has only the stand-in, so the shard goes to one that has the definition, or is red. At first one did open, and an independent test of the change found it started and taking no write.

Showing the index as closed was our first idea. A search of `*` would then have left it out in silence.

Running nodes keep the definition in memory, so the damage shows only in `verify` and on nodes that start later.

**Cost.** Three more reads for each read of the catalog while the damage lasts.

**Test.** `DamagedRecordsIT.aDefinitionStopsItsIndexUntilItIsPutBackOrTheIndexIsRestored`.
