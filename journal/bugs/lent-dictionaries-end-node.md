# One-word searches of all fields in a wide index ended a node

**Found by** an independent test of the [checked reads](rot-reaches-search.md).

**How it showed.** Twelve clients each sent a `multi_match` of one word to 64 shards of 990 text fields. A node with the documented heap ran out of it in 5 s.

**Cause.** Searches share the open dictionaries of 16 fields of a shard. Each further field kept its own, one for each segment, until its search ended, and nothing counted those. Checked reads made each 1 KB larger.

**Fix.** A field that is not shared keeps no dictionary.

**Cost.** Such a field opens a dictionary for each look-up and each list of documents.

**Test.** `ShardFieldsTest`.
