# Thousands of shards

A hosting company gives each shop an index of its own. With 2,600 such indices on four nodes, a failover took 57 s, a restart
114 s and 130,000 requests, and idling two cores. `bench/many-indices.py` measures it.

## Where it went

Nearly all of it was work of the form "for every change, go over every shard":

- The planner chose every goal of a group again for each report, and added up a node's bytes for each choice.
- Each primary woke every second to find nothing to publish, and each wake copied the writer's list of shards.
- Each takeover read the old writer's head for itself. That head has an entry for every shard.
- All takeovers began at once, so all ended late, and they ran the store out of requests.

## What was chosen

- **Passes are spaced by their size** (`Passes`). A pass over n shards waits n/25 ms for the last if something needs it, n/2 ms if it
  is routine, and 3n ms if it seldom finds anything. So each takes a fixed part of a core. Up to 200 shards nothing is spaced.
- **The planner looks at the shards that were touched**, and at a whole group only now and then.
- **An idle primary sleeps** until its next write.
- **Takeovers take turns** (`TakeoverTurns`). Shards that a request waits for go first, with those that have records in the sealed log.
- **After a restart, one owner record leads to a head** that names the writer of most other copies.

`-Dsluice.test.shard.weight=100` makes each shard count as a hundred, so that the simulator and `sluice check` take these paths.
