# A key that grew could still run for ever

**Found by** an independent test of the fixes to scripts.

**How it showed.** A script put two lists with one hash into a set, grew each to 60 doubled levels, and called `removeIf`. As an `_update_by_query` it stopped its shard's writes for good, also after a failover. So did `ctx._source.compute` with a lambda that grew its key.

**Cause.** [The earlier fix](script-library-outruns-its-steps.md) paid for a key when the script handed it over. But the JDK's iterator compares keys again when it removes one, and `compute`, `computeIfAbsent` and `merge` do so after their lambda.

**Fix.**

- Every key goes into a table through `Insertion`, which pays again after a lambda, for the old hash and the new.
- It notes in `Collisions` which stored collections share a hash. A removal through an iterator, `removeIf`, `removeAll` or `retainAll` first pays for comparing those. A map's `values()` is now a view of its entries, so that the key is known.
- Reading found two places where the paid comparison could stop sooner than the JDK's. A set with a changed element did not equal itself, and entries were compared in one direction only.

Comparing a removed key with all others was not tried: it would put a few thousand ordinary keys over the limit. A look-up would not do either, since a grown key's hash is no longer the stored one.

**Cost.** Only for keys that are collections: 16 bytes for each colliding pair, steps for comparing the pair at a removal, and a second look-up after a lambda.

**Test.** `GrownKeysTest`.
