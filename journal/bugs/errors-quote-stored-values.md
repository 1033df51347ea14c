# Errors showed stored values to tasks, and to keys that may not read

**Found by** an independent test of keys and the audit log.

**How it showed.** A key with only `write` sent half of a point, and the error quoted the stored half. A failed reindex kept an erased address in its task for seven days.

**Cause.** A reason is one text, and went wherever its error did.

**Fix.** `StoredValues` cuts the quotation from each error that is stored in a job or a shard's tally, or goes to a sender without `read`. Such a sender's update is never a `noop` either. Two lines of the node's log keep only the stack. We did not give errors a separate field for values, since they cross nodes and releases as a type and a reason. A test of every type of field stands in for that, and at once found a completion's `weight`, which we had missed.

**Cost.** A task no longer has a script's message or a parser's. An unchanged update by a key without `read` is written.

**Test.** `StoredValuesTest`, `AccessIT.noTaskKeepsAValueThatMadeItFail`, `AccessIT.aFeedThatOnlyWritesReadsNothing` and `ErasureIT`.
