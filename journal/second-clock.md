# A second clock

How can a node delete what has expired, if its own clock may have been wrong since it started?

## The problem

Twice we mended expiry by having a process watch its own wall clock for steps. Each time [a case was left](bugs/one-wrong-clock-deletes.md) in which the clock never steps while the process runs. We had written that nothing in the bucket could tell. That was a wrong guess, since every reply of the bucket has a date.

## The options

| Option | Why, or why not |
|---|---|
| Count only the time for which a process has watched | A cluster that restarts more often than a retention would never delete, which breaks an erasure |
| Add that time up in the catalog | It needs no wall clock. But it writes the catalog for ever, needs a new format for each kind of thing, and does not count the time for which a cluster is down |
| Ask the other nodes | A lone node has none, and machines of one image share their mistakes |
| The `Last-Modified` of each object | Snapshots, keys and pins are parts of one catalog. And a copied bucket has new dates |
| **The `Date` of the store's replies** | Chosen. It costs no request, and works for a lone node and at every feature level |

The store's clock is not trusted either. It can only make a stamp later, or an expiry later. A store that shares a machine with its node, as on a laptop, is the same clock. Then only the watch for steps is left.

## What else reads a clock

| Thing | Its clock |
|---|---|
| Scheduled snapshots, waypoints, followers' pins, jobs' results, ended API keys | The two clocks |
| Delete markers | The shard's clock, which is monotonic |
| Cleanup's grace, unfinished uploads, a primary's receipts | The monotonic clock |
| The audit log | None. It is cut by size |
| Past searches for warming up | The node's wall clock. We left that: they are a cache, and for an erasure going early is the safe side |
| Whether a key or token is accepted | The node's wall clock, as documented. That deletes nothing |
