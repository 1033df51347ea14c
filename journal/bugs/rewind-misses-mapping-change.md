# A rewind lacked a mapping that no write had used yet

**Found by** an independent test of rewinds.

**How it showed.** A field was mapped for a new feed, and the index was rewound to just before that feed. The new index lacked the field, so the mended feed mapped it by guess. Settings went the same way.

**Cause.** A history names only the definitions of its waypoints and writes.

**Fix.** A definition's object ends with its stamp, the number of replicas, and the id of the one that it replaced. A rewind follows that chain back to the last one that the history names, and takes the one of its instant. `verify` reads the same chain. An entry in each shard's history would not do: it could be stored only after the acknowledgment, and not at all while a shard has no primary.

**Cost.** About 20 bytes in each definition, which 0.4.0 ignores, so they are written at any feature level. A rewind makes a listing and a few reads more, and needs the first definition after its instant to be whole. A change that 0.4.0 stored has no stamp, and counts from the first write after it.

**Test.** `HistoryFaultsTest.aRewindHasTheDefinitionOfItsInstantThoughNoWriteUsedIt`, `BucketCheckTest.findsAHistorysLostListAndDefinition`.
