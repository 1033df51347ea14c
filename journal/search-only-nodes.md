# Search-only nodes

## The problem

Every fourth node that joined became a writer, and half the shards moved when a cluster doubled. A group costs the store 18 requests a second, so 600 nodes would need 2,700 of the 3,000, for writers that a sale does not need. Shrinking again meant a drain for each node.

## Options

These were weighed by arithmetic, and only the last was built. The figures are for 300 nodes in 75 groups, with 225 more to double the replicas.

| Option | Store requests a second | Why not, or why |
|---|---|---|
| More groups, as before: 300 more nodes | 2,700 | Half of all copies move, twice |
| Raise `number_of_replicas`, and let the new nodes take the new replicas | 1,690 at best | Two steps for an autoscaler, and each index needs its own. When the nodes go, the others would be filled with their copies |
| Deal shards to the new nodes one by one, hottest first | Up to 3,000 | A node with five shards would follow five writers |
| Lend them as the balancer lends replicas to hot shards | The same | It waits a minute, and 10 s for each GB, to see whether the heat lasts. The operator has already decided that |
| **Each follows one group, and holds a further replica of all its shards** | 1,690 | Chosen. Nothing else moves, and no index's settings change |

A new one goes to the group whose files are on its disk, or else to the one whose search processors are busiest, counting those of the search-only nodes before it. It stays there. The balancer counts its processors, so it still moves shards if the load shifts.

## What follows from "no index asks for them"

- They never lead, even as the last nodes alive. An autoscaler may stop them at any time.
- They never stand in for a missing replica. Otherwise stopping them would leave a shard short.
- Health is green when they go, and many going at once are not an outage, which would make the controller wait ten minutes for other nodes too.
- They load at full speed. The brake on downloads protects searches that have nowhere else to go, and a new node's searches have: they are being served now. With it, a node whose first shard had begun to serve fetched the rest at 50 MB/s.

## Not built

A copy still serves only once it is whole. Searches read about a quarter of a standard shard, so fetching that first could serve four times sooner. But each hit's source would then come from the bucket: 24 to 60 requests for a page, against a cap of 3,000 a second. It would have to be fetched from another copy at the same checkpoint.
