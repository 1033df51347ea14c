# Jobs that waited for an overdue refresh then went without it

**Found by** an independent record of clients' requests, with the store refusing packs for 20 s.

| How it showed | Cause |
|---|---|
| A deletion by query waited, and then answered 200 and left two of a seller's three listings. They had been acknowledged 15 s before it | It spares what was published after its request came, and that was all that it had waited for |
| Some of 120 waiting reindexes answered 200 with no match | The test for overdue writes passes once the head is stored. The node's own copy opens that checkpoint a moment later |
| After `refresh_interval` was lowered, jobs read a checkpoint that searches refused, and the primary went on taking writes | Only a shard's first unpublished record had a due time |

**Fix.** A primary reads documents from its last checkpoint only through `PrimaryRequests.acquireCurrent`. That gives a view with its proof, or nothing. `WriteTimes` knows when each checkpoint's first write was made, so it can tell which ones a reader needs.

A deletion that came while one of those was unpublished takes every checkpoint that was wholly written before it. The sender still checks that no match is newer than the request, so a checkpoint with writes from both sides gives a 503 at worst. An inherited checkpoint counts as begun just after the one before it, so this holds through a failover with no new message.

A shard's mark in the log has the earliest due time of all its records, and a lowered interval brings that forward as it does for copies.

**Options.** A 503 for every deletion that meets an overdue shard was simpler, but jobs are promised to wait. Asking for all that is published, and not only for what is overdue, could starve a reader on a shard that refreshes faster than its own copy opens.

**Cost.** With an interval of over 10 s, a job waits for a checkpoint that is on its way out. A deletion that is held up across a move of a shard that was idle can get a 503 where it spared a newer match.

**Test.** `OverdueCheckpointTest`, `WriteTimesTest` and `OverdueWritesTest`. `OverdueReadsIT` tries every route.
