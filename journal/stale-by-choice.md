# Stale answers, by the operator's choice

## The problem

Ten seconds into an outage of the store, every copy refuses searches, since none can show that it is fresh. That is promised, and stays the default. `max_staleness` lifts it, but only the application can send that. In a drill with the store down for 350 s, the shop was closed for 340 of them while every node had all its data, and the operator could do nothing.

## Where the setting lives

| Option | Why not, or why |
|---|---|
| The catalog, like every other setting | It cannot be changed without the store, which is when it is wanted |
| An option of `sluice node` | It takes a restart, and a node cannot start without the store |
| An order to the controller, sent on with its probes | Orders are acknowledged once the bucket has them, and a controller that dies in the outage has no successor |
| **Each node's memory and folder** | Chosen. The node that is asked tells all others. Each compares with the controller every 5 s, which reaches new and returning nodes |

A choice has a version above any that the reachable nodes know, so clocks decide only between the two sides of a partition. A node syncs it before it answers. If every disk is lost, so is the setting, and the cluster refuses as it does by default. That is the safe way to fail.

## What it does to a search

My first design put the value in place of a missing `max_staleness`. It is wrong for a setting that stays on for months. One replica that loses the store would go on answering for half an hour beside three fresh ones, and a node would go by an alias of that age whenever there was no controller.

So a search runs by the usual rule first, and with the longer limit only after a 503. That costs a round of refusals, but only for some seconds: once a node's catalog has lapsed, and a read of it has taken half a second, its searches go straight to the longer limit. A search that allows partial results is never refused for one stale shard, so it takes the longer limit at once.

`staleness_millis` appears in just the answers that took the longer limit. Scrolls and points in time never do by default, since an export that is stale in silence does lasting harm.

## Found on the way

A search with a stored script was refused in an outage even with `max_staleness`, because the script was looked up in a fresh catalog. `SlowAndLostStoreIT` now searches with one.
