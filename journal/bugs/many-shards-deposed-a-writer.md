# Creating 1,000 shards got a healthy writer deposed (partly open)

**Found by** an independent test of the core.

**How it showed.** The controller took nodes for cut off from the store, failed the writer over, and writes to other indices waited up to 29 s.

**Cause.** Every role and copy read its owner record at once, as an urgent request, and those had no limit. They queued inside the client beside the log, ran out of their second there, and counted as failures of the store.

**Fix.** `UrgentLines` lets 64 urgent requests be under way for all shards' own keys together, and 64 for any other one key, such as the head that a wide hand-over reads for each shard. Time in that line is no part of a try. Requests over a second old have a line apart, so that keys which never answer cannot fill it. With 2,900 shards on three cores, the writer stayed and the longest write took 2.4 s.

**What remains.** It still happens when the cores are far too few. With the store and three nodes on four cores of a busy machine, the writer was deposed in 8 of 9 runs, and writes waited 15 to 33 s. We first blamed the disk, but in memory five runs did not end within 85 s either, with 300 threads waiting for a core. Probably the store itself then answers too late. No further fix has been tried.

**Cost.** A takeover claims 64 shards in each round trip. Each urgent request passes through a map.

**Test.** `UrgentLinesTest`. `known-issues/many-shards-depose-writer.py` shows what remains.
