# Stalls that stay

In each of these, a node sees the same in two situations that call for opposite actions. It does what is safe in both.

| Issue | It looks the same as | Evidence |
|---|---|---|
| Searches stop while two of the roll's keys can be neither read nor written | Other machines reach those two keys, and have taken the nodes' names | Tried: a controller that every member answers vouches without its lease. In `FailingRollKeysTest` two controllers then vouched at once |
| Nobody is elected while two keys take no writes | Another candidate is storing the same epoch under those two | Reasoned. Any two sets of keys that suffice must overlap, so bearing two faults takes five keys, and three would then stop it |
| Searches wait about 22 s after every machine has rebooted | The first machines still run, cut off from these and from the roll | Tried: a successor waits 6 s for the last controller, in place of 15.5 s. In the same test two controllers vouched at once. The leases come to 18 s, and shorter ones would stop searches in a brief outage of the store |
| A clone of a running lone node's memory passes for a restart while the store fails the original | A restart after a crash | `ClonedMachineTest`. See [cloned machines](cloned-machines.md) |
| A pair's controller keeps its office behind a one-way cut | The other end is at fault | The two cases in `SignsOfLifeTest` are one cut, with the office at either end. In both the controller is vouched for and every shard has a primary |
| A node with an empty folder founds a cluster on a wrong, empty bucket | The first start of any cluster | Reasoned. Only the operator knows, and says so by `--cluster-uuid`. A flag for founding would break every first start that follows the manual, and stay in the files from which nodes are added |
| A first start upgrades the bucket beside a replica of 0.1.0 or 0.2.0 that has no coordinator | That replica has stopped | `EarlyFormatGateTest`: it writes nothing, even when it sees a seal |
| An order is dropped if its client leaves while the controller is silent | The client has since given the opposite order through another node | `BREAK_BASE_OF_ANOTHER_EPOCH` and `BREAK_CLIENT_NOT_ASKED_AFTER_THE_READ` in `model/orders.pml` carry it out, and undo an acknowledged order. A stamp in the roll for every subject would tell the two apart. That was not built: the order was never acknowledged, and would land long after its client gave it up |
