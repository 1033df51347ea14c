# Each page of an older scroll compiled its mapping again for every shard

**Found by** an independent test of the fix that gave views their own mapping.

**How it showed.** After any change of a setting, a page of 48 shards with 10,000 synonyms blocked the event loop for 13 s. With 100 shards of 9,000 fields it ended the node.

**Cause.** That fix caused it. Only the current definition of an index was kept compiled.

**Fix.** A replaced definition stays compiled while something holds it and the heap has room.

**Cost.** None.

**Test.** `SchemasTest.aReplacedDefinitionThatIsStillHeldIsCompiledOnce`.
