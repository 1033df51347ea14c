# Creating 1,000 shards got a healthy writer deposed

**Found by** an independent test of the core.

**How it showed.** The controller took nodes for cut off from the store, failed the writer over, and writes to other indices waited up to 29 s.

**Cause.** Every role and copy read its owner record at once, as an urgent request, and those had no limit. They queued inside the client beside the log, ran out of their second there, and counted as failures of the store.

**Fix.** `UrgentLines` lets 64 urgent requests be under way for all shards' own keys together, and 64 for any other one key, such as the head that a wide hand-over reads for each shard. Time in that line is no part of a try. Requests over a second old have a line apart, so that keys which never answer cannot fill it. With 2,900 shards on three cores, the writer stayed and the longest write took 2.4 s.

**It came back** with the store and three nodes on four cores of a busy machine: the writer was deposed in 8 of 9 runs, and writes waited 15 to 33 s. We blamed the disk, and then the store. A profile showed the nodes' own processors going to the S3 client, which is not yet compiled and gets through 100 to 200 requests a second. With 64 under way, and 64 more in the overdue line, requests outlasted their second, were cancelled and were sent again, the log's among them. Every copy also asked each second for an owner record that did not exist yet. After the failover, each of the 1,000 roles that ended walked the whole layout, and other fibers waited up to 2 s for a turn.

**Second fix.** The lines narrow, down to 4, while fibers run 20 ms or more after their answers came, and widen again when they are prompt. A request's own duration was rejected as the sign, since a slow store needs all 64. Copies that found no owner look again in turn, 16 a second and one more for each that finds it. A role that ends closes only its own copy. On the same cores the writer stayed, and the longest write took 1.2 s.

**Cost.** A takeover claims 64 shards in each round trip, and fewer on a node that is short of processors. With 100 ms added to the store, 300 shards on four shared cores all took writes again after 4.5, 4.3 and 5.1 s, against 3.8, 3.7 and 3.9 s without the second fix. On two cores it was 7.5, 9.0 and 13.3 s against 5.9, 4.4 and 7.9 s, and on two overloaded ones up to 18.8 s against 10.2 s. Each urgent request passes through a map.

**Test.** `UrgentLinesTest`, `WideIndexTest`.
