# A writer that returned was handed thousands of primaries at once

**Found by** an independent test of the cluster.

**How it showed.** With 2,000 shards on four nodes, the writer was restarted. As it took its primaries back, writes waited 20 to 30 s or got a 503.

**Cause.** The planner ordered every hand-over that was due. Each shard stopped its writes at once, and then waited in line at its successor. Every node also scanned a head's entries once for each shard, which was a third of the writer's samples.

**Fix.** A node is handed up to 64 primaries at a time. One that takes over 10 s gives up its turn. A head's entries are found by binary search. The line of urgent requests was a suspect, since it narrows when fibers run late, and needed no change. In the same test the longest write now takes 0.8 s.

**Cost.** A stopping node with thousands of primaries hands them over in several rounds: 1,000 to one successor took 17 s, and no write waited over 1.6 s. Its process ends after 30 s, so those that are left after 18 s go at once.

**Test.** `PacedHandOversTest`.
