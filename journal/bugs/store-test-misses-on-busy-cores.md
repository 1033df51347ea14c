# On busy cores, the test of the store passed stores whose conditions are not atomic

**Found by** `MinioPoolsIT` and `UnfitStoreTest`, which failed now and then.

**How it showed.** A node started on MinIO with two pools, or went on writing after a pool was added. With busy cores, up to half the races had one winner.

**Cause.** Every test was a race, which shows a flaw only if the racers reach the store within about a millisecond. More races only lower the odds, and by less the busier the cores are.

**Fix.** Two tests that need no timing.

- MinIO's source shows that an upload in parts picks its pool when it starts. A PUT to the same new key picks again. On completion the pools are tried in order, and each checks `If-None-Match` only against itself. So an upload in an earlier pool replaces an object in a later one, in one trial of four with equal pools. A start makes 40 trials, and the controller 12 each minute. The verdict needs an object that was really replaced.
- Three racers stop just before the end of their bodies for 250 ms. A store that tests conditions only on arrival has then passed them all.

Sluice completes no upload on a condition, so it must not refuse a store that lacks them. A first trial puts the object there before the upload. The others run only if the store then answers 412 although the part is missing, as MinIO does. We did not go by the `Server` header, which a proxy replaces. An independent test of this fix showed that one 503 in the first trial skipped the rest, so that trial now gets five tries.

**What remains.** MinIO weighs pools by free space. If one has a twentieth of it, a trial finds the flaw once in 21 times, and a start's 40 miss it once in seven, by arithmetic. The controller's trials go on. Real races are rarer there by the same factor.

**Cost.** Seven more requests and up to 250 ms for nodes that start together. On MinIO, 160 more, and 48 a minute from the controller. Amazon S3 was not tried.

**Test.** `SpreadRacersIT`, in which no two small conditional PUTs ever overlap. The two older tests are unchanged.
