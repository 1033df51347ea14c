# What limits the peak on real machines

## The question

On 32 machines with real shards, the p99 of whole-catalog searches held only up to 4,000 a second, while replicas were half idle. A lost zone left 67% of searches answered. The fixes since then have run only on one machine, with nodes of one core, and its processes share one scheduler, one memory bus and no network. So one machine cannot say:

1. What limits 8,000 searches a second when hosts are unequal, and each node has several cores?
2. In a lost zone and its return, who waits for whom, and why do replicas stay busier afterwards?
3. At three times capacity, do waits still fill the clients' pools, now that those are bounded?

## The smallest run that answers it

Three zones need three replicas and a writer for each group, and the weakest group only shows among several. That is the earlier run's 8 groups of 4 nodes, with [the peak's agenda](../docs/testing/scale.md#the-peak) of twelve minutes. The full fan-out of 75 groups is needed only if the time goes into gathering.

`bench/fleet-rehearsal` plays that agenda on one machine first, so that no machine waits for a script to be mended.
