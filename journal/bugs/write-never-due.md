# Under `refresh_interval: -1`, a stuck primary's copies hid a write for ever

**Found by** an independent test of the manual's claims. It had been [a decision](../unseen-writes.md#details-that-took-thought), which two pages contradicted.

**How it showed.** With the store refusing packs, searches answered 200 without an acknowledged write after 70 s. Under `30s` they refuse after 40. Jobs and writes were held from 40 s on under either.

**Cause.** The primary capped the interval at 30 s, and its copies took the setting as it was.

**Fix.** Both use `Freshness.dueAfterMillis`, which caps it. The simulator's judge used to excuse such writes, and now counts them.

**Cost.** A load under -1 whose checkpoint takes over 10 s to publish makes searches of that shard refuse meanwhile, as under `30s`.

**Not fixed.** A copy that starts, and can neither ask the writer nor have it publish, still refuses until the next checkpoint. That takes up to 30 s in a second region. Dating the records by the store's own clock would not do, since nothing stored says which interval they had. A reindex still cannot read a shard that cannot publish, since it would lack acknowledged writes.

**Test.** `OverdueWritesTest.aLongIntervalActsAsThirtySecondsForCopiesAndPrimaryAlike`.
