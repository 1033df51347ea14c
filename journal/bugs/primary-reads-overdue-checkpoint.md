# Jobs and gets read a checkpoint that searches refused

**Found by** an independent test that failed every upload, and then read a written shard in nineteen ways.

**How it showed.** Twenty seconds after two writes were acknowledged, searches got a 503. But a deletion by query answered 200 with no match, and left the document that it was sent for. A reindex left that document out, and a get with `realtime=false` returned one that had been deleted.

**Cause.** [The age of a copy](../unseen-writes.md) is checked where a search takes its view. These requests go to the primary, which takes its last checkpoint directly, and proves only that it is still the primary.

**Options.**

| Option | Outcome |
|---|---|
| Ask the node's own copy for its age | One rule for all. But the primary would depend on the following side, to learn what it already knows |
| Publish before each job | A job would see every write, at the price of a checkpoint for each small deletion by query |
| **Use the test by which the primary refuses writes** | Chosen. It fails once its oldest unpublished record is 10 s overdue |

**Cost.** Such a get is refused with a 429. A job waits as for a failover, so a reindex can no longer copy from a shard that cannot publish. A primary publishes at least every 30 s, so with a longer refresh interval these requests are held from 40 s on, though searches still answer.

**Test.** `OverdueCheckpointTest`.
