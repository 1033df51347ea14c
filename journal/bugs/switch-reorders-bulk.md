# At a switch, a bulk's delete removed what its later item had created

**Found by** an independent test of rebuilds.

**How it showed.** A bulk deleted an id under one routing key, and then indexed it under another. Both items got a 2xx, and the document was gone.

**Cause.** The keys lay in two shards of the source and in one of the target. The second key's share was applied and copied. The first met the switch, was sent on, and deleted that copy. `BulkOrder` looked for later items only under the target's name.

**Fix.** `MergedShares` finds such pairs. A plain delete is sent on with a condition under which it finds no document from another shard of the source, so it gets the source's answer. Any other earlier write gets a 409.

**What was dropped.** A 503, which clients would send again, with the same loss. Also answering `not_found` without asking the target, which another client's writes could have made untrue.

**Cost.** That 409 is an exception to the rule that no write fails at a switch: the target has room for only one of the two documents. The condition is a new message, so after a rebuild that began at feature level 1 the delete gets the 409 too.

**Test.** `MergedSharesTest` and `CopyRulesTest`.
