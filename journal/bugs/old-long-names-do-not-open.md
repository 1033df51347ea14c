# An old index with very long field names does not open on the same heap (partly open)

**Found by** an independent test of upgrades.

**How it shows.** On 384 MB, release 0.2.0 served 900 fields under a name of 29,000 characters. After the upgrade that index got a 413, and health stayed green.

**Cause.** A node compiles no mapping whose full names pass a sixteenth of its heap, since [such mappings ended every node](long-field-names.md) at each start. Health heard only of refusals with a 400.

**Fix.** Health names the index and asks for a larger heap. The limit stays: each segment holds the names again, so one that fits today can end the node after a few writes.

**Cost.** None.

**Test.** `SchemasTest.anOldMappingThatIsTooLargeForTheHeapIsReported`, which also asserts the miss.
