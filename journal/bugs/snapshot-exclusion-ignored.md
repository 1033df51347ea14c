# Deleting `*,-monthly-*` also deleted the snapshots that it excluded

**Found by** an independent test of the operator's tools.

**How it showed.** With `--allow-wildcard-deletes`, the request got a 200 and left no snapshot.

**Cause.** `-monthly-*` was taken for one more pattern, which matched nothing.

**Fix.** After a pattern, a name with a minus takes its matches away, as among indices.

**Cost.** None.

**Test.** `SnapshotNamesTest`.
