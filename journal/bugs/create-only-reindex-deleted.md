# A reindex that was only to create deleted documents

**Found by** the random comparison with OpenSearch.

**How it showed.** With `op_type: create` and a script that sets `ctx.op = 'delete'`, documents of the destination were deleted. OpenSearch 3.5 keeps each, and counts a version conflict.

**Cause.** The condition "absent" was dropped for a delete, where it seemed to make no sense. But users choose `create` to protect what the destination already has.

**Fix.** A delete keeps the condition.

**Test.** `JobsIT`.
