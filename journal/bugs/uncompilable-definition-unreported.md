# Health said nothing of a definition that did not compile

**Found by** a lead from an independent test of upgrades.

**How it showed.** An index whose stored definition was whole, but which this release refused, failed every write while health stayed green. With a log to replay its shard was red, for want of "a node to hold it".

**Cause.** Only damaged objects counted as problems, and this refusal went to the client alone.

**Fix.** A node remembers that a stored definition was refused, and health lists the index and the reason until it is replaced or deleted. A copy on no node shows such a reason too. Definitions are compiled on first use, so an index that nothing has used yet is not listed.

**Cost.** None.

**Test.** `DamagedRecordsIT.healthNamesADefinitionThatIsWholeButDoesNotCompile`.
