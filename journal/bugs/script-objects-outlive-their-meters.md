# A script's objects were printed and hashed after its meters had stopped

**Found by** an independent stress test.

**How it showed.** A `_reindex` of 120 bytes ended every node in turn, and again after a restart. An `_update_by_query` stopped a shard's writes for good, with health green. Each script left a list that holds another twice, 40 to 60 deep: in `ctx._id`, or as a key of `ctx`.

**Cause.** `Rewrite` handed out `ctx` itself, and its callers used the JDK's `toString` and `hashCode` on it. The job was in the bucket, and nothing counted the runners that it had cost.

**Fix.** `Rewrite` turns the metadata into short strings and numbers while the meters run, and `Runner` gives no result unconverted. For causes that are not yet known there are two more guards:

- A run that throws an unexpected exception three times on one node, with no progress, ends its job with that exception.
- A reindex's runner that has taken over saves which matches it is computing on (`RunnerLosses`). A match under which three runners in a row are lost fails the job, with its id. The first runner saves no marks, so such a match costs four nodes in all.

Counting every lost runner was rejected. A kill leaves no more word than an exit for want of heap, so three restarts of a job that waits for a shard would have failed it. The other kinds of job run no script on their runner, and have no marks.

**Cost.** For its first 196,608 matches, a resumed reindex makes one more PUT for each 250 matches and each round. After a runner is lost under a mark, the next makes one for each of up to 250 matches. The marks are a new field of format 5, so a cluster at feature level 1 has none.

**Test.** `RewriteTest`, `RunnerLossesTest`, `JobServiceTest`. A node that was patched to exit on one of 3,000 documents exited four times, and the job then failed with that id.
