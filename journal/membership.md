# Membership by the bucket alone

## The problem

ZooKeeper forgets everything at each start, and the cluster has to work without it. So the roll in the bucket grew into a second election, with a lease, a beat, marks and excuses, and `Standing` reconciled the two. That policy had no model and no seeded faults. It is behind dozens of the files in `bugs/`. With the controller's zone lost, writes waited 9.4 s on 300 machines, since ZooKeeper's session, a campaign and a fresh count of silence came one after another.

## What rests on the controller

Writes rest on seals and conditional writes, whoever believes that it is the controller. But two promises are kept by leases, and any design has to keep those.

| Promise | How it is kept | What that needs |
|---|---|---|
| After an acknowledged change of aliases or indices, no node goes by the old catalog | A node trusts its catalog for 1.5 s after a controller has *vouched* for it, or after its own read. A change waits that long if a node has not confirmed it | No two controllers vouch at once. Every process that trusts a read is in the layout, or is announced as a *stray* |
| After a refresh, every copy has the write or refuses | Heads list copies by name. A process serves for 4 s after it last learned that it has its name | A name that has changed hands is *contested* until then, and its new process neither serves nor confirms a refresh |

## The design

The roll stays the register that it is, three keys under Paxos. A *member* is a process that it names, and the *controller* is the member that last raised its epoch.

| Part | Rule | Class |
|---|---|---|
| Joining | A node reads the roll and calls the controller, which stores its entry. The transport has [shown that both use one bucket](bugs/moved-node-joins-two-clusters.md). Whoever starts on the bucket is a node of its cluster, so there is no second cluster to keep off | `RollWatch`, `Entries` |
| Vouching | A controller vouches while it has read its own unmarked roll within 12 s, and most live members have answered it within 1.5 s. It reads every 4 s | `Mandate` |
| Succession | A successor fails writers over at once, but vouches only when its predecessor cannot: at once if every member has answered it and no name is contested, 3.2 s after half have, and otherwise after 13.9 s. Until then the roll is *rivalled*, and a further successor must take the long wait | `Mandate` |
| Standing | Three *deputies* start to canvass 450 to 750 ms after their last probe, and the rest later by rank. Each node backs one candidate | `Candidacy`, `Heirs` |
| Bidding | With a majority, as soon as the controller refuses connections or has been silent for 2 s. With less, if the roll still counts the node as alive 0.75 to 1.75 s later, when any controller would have counted it out. Otherwise after a mark has stayed for 6 s. Nodes that the roll does not name first draw lots, by creating one key | `Candidacy` |
| Passing on | A controller that holds primaries, is stopping or alone cannot keep the roll invites an heir to bid | `Heirs` |
| Failures | Two refusals, or 2 s of silence, with witnesses. One call to each writer is never answered, so its kill is noticed at once. A controller that hears a minority waits 1 s more. The canvass's count of silence carries into the term | `Verdicts`, `Poller` |
| Orders | The sender reads the controller's stamp, then asks whether its client still waits, then sends both. A later order for the subject voids it. It is acknowledged once it is in the roll, and a successor takes orders only from there | `OrderDesk` |
| Feature levels | The roll has the level, and each entry the highest that its process knows. A raise is an order, refused while any member lacks the level. A node outside the level's range ends | `Entries`, `Leases.level` |

Only `Mandate`, `Entries`, `Leases` and `OrderDesk` bear on safety. `office.pml`, `names.pml` and `orders.pml` check them in about ten seconds, with 20 variants that each remove a rule and must fail. The catalog's promise is checked in the simulator only.

## Options

These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| One key for the roll | An election would be one PUT, and 390 lines would go. But one unreadable key stopped all searches before, which is why there are three |
| A lease in the bucket alone | To keep searches going through an outage of the store it must last over 10 s, and every change of controller would hold up changes of the catalog for that long. At 1.5 s, an outage of 2 s would stop searches |
| A majority of nodes alone | The survivor of two nodes could never vouch again. The bucket has to break ties |
| Each node writes a heartbeat, and the controller lists them | 300 nodes at one write in 2 s are the whole idle budget of 150 a second, before anyone reads them. Listings may be 30 s old |
| Each node writes its own entry | A thousand proposers on one register. The controller writes them in batches |
| Any node bids when it misses the controller | Both sides of a partition reach the bucket, and would take the office in turns |
| Heads list copies by process, with no lease on names | Simpler here, but it changes the protocol of replication, and every restart would hold refreshes for 10 s |
| Changes of the catalog settle through the controller, which sends the version with its probes | It would delete the audience, its fingerprint and the strays, where the simulator found all its wrong answers. It changes `SharedCatalog` and `CatalogEditor`, which the cut-over can otherwise leave alone. **Worth doing next** |
| Carry out an order whose client has left | That is what the tickets' clock arithmetic was for, and it still had exceptions. Without clocks such an order cannot be placed among the others. It is now dropped, unless it had already been sent to the controller |

## Figures

`MembershipReport` runs the production membership, planner and replication on the standard store, with 10 requests a second for each node and 1 ms between nodes. It has **no CPU**, and writes a tenth of the standard bytes. A time runs from the fault until every shard takes writes through each of eight nodes. Each figure is one run of seed 1, from before the last few fixes below, which changed no timer.

| | Target | 300 nodes, 400 shards | 1,000 nodes, 1,333 shards |
|---|---|---|---|
| A writer is killed | 1 s | 0.42 s | 0.35 s |
| With the controller | 3 s | 1.48 s | 1.66 s |
| A writer is paused | 4 s | 2.17 s | 2.38 s |
| With the controller | 4 s | 3.05 s | 2.92 s |
| Both are cut off, and still reach the store | 4 s | 2.90 s | 3.10 s |
| The controller's zone loses power | 4 s | 3.53 s | 3.57 s |
| All start in one instant, until all are vouched for | | 1.3 s | 1.3 s |
| All restart, until every shard takes writes | | 3.3 s | not run |
| Requests a second, steady | 5 a node | 1,326 | 4,427 |
| The same, in the busiest second of any failure above | 10 a node | 2,530 | 8,332 |
| The same, idle | 150 for 300 | 136 | not run |

Each loss of a controller took one election. An earlier run at 300 nodes, with all the bytes, gave 0.39, 0.96, 2.44, 2.88, 3.07 and 3.61 s, and 1,417 requests a second. With 4,000 shards the thousand layouts did not fit a heap of 6.5 GB.

A start costs about 13 requests a node, without the tests of the store, and the simulated store allows a second's burst. Of the idle 136, the roll takes 0.5, where today's takes 1. The rest are proofs and reads of the catalog. At 12 nodes that makes 5.9 against a target of 6, before the controller's test of the store adds 0.2, so **a small idle cluster may still miss by 2%**. Reading the catalog every 15 s in place of 10 would end that.

`ElectionFaultsTest` deals 25 faults to 2 to 7 nodes: kills, lost power, pauses, partitions that are silent, refused or one-way, held-up calls, twins, outages, lost replies, throttling and failing keys. It checks the promises every 20 ms, and then demands rest. The present code has run 3,000 seeds. At seed 772 the check itself was wrong: a drained node was dropped, which ends its drain, and was back before the order was answered. `-Dsim.first` and `-Dsim.count` run more. To test the test, seven rules were removed from the Java in turn: the lease, the majority, the successor's wait, the contest, the strays, the comparison of an order, and taking orders from the roll. It caught each, at the latest at seed 76. A build runs eight seeds.

## What went wrong on the way

- **The office changed hands all the time under throttling.** At a third of the requests that the nodes need, one kill led to as many as three elections in 30 s, with up to 13 bids. A controller took its slow writes for a fault of its own and invited an heir, who did the same. Candidates also bid within 200 ms of each other and undid each other's rounds. Now a controller that is being refused waits 30 s, and each node backs one candidate, who keeps the backing while it bids. In 20 seeds there was then one bid each, and a new layout after 1.0 to 7.8 s.
- **The models held, and the catalog's promise broke in the simulator.** Three causes were [in code that today's nodes share](bugs/change-missed-a-node.md). The fourth was new: the layout that dropped a node could arrive without a vouch, and so without the news that there was now a stray.
- **A shortcut that was not in the model was wrong.** An heir that every member had answered vouched at once, while a process that had just lost its name still relied on the last controller. 650 runs had passed before two seeds showed it. The shortcut is in the model now.
- **Two more came only past seed 400.** Probes left with the layout that dropped a node before the controller had noted the stray. And a node that was counted out for less than a lease did not notice a break in its vouches, so it never read the change that it had missed.
- **A candidate left old addresses behind.** It calls nodes where the roll has them, and the layout corrected an address only when that changed. One change of the catalog was then never confirmed.
- **One slow read was remembered for good,** so after an outage a second process with a live name took minutes to give up.
- **Real nodes refused searches when the roll was lost.** Each gave up its name the moment that it read a roll without it. That was never needed, since a successor waits out the whole lease. Only `OperationsIT` showed it.
- **A wrong guess:** that a member which is cut off needs a mark to learn whether the controller lives. Its own entry tells it, since a live controller counts it out. That is what lets one of three nodes take over within 3 s.

## What gets worse, and what stays

| Case | Then |
|---|---|
| Two of the roll's keys take no writes | Writes, searches and failovers go on under the present controller. Nobody can be elected, and a restarted node does not serve. If the controller dies too, changes of the catalog are not acknowledged. One authority allows no other way |
| Most nodes fall silent together with the controller | They may be at work behind a partition, so the rest take office after 3.75 s, and miss the 4 s for writes |
| Every machine is replaced or rebooted at once | The nodes join after about 9 s, changes of the catalog wait 16 s, and searches under the old names 20 s. A restart in the same folders, with no reboot, waits for nothing |
| A node has an empty folder and the wrong, empty bucket | The coordinator turned it away. Now it founds a cluster, unless it is given `--cluster-uuid` |
| A node of 0.1.0 or 0.2.0 still runs during an upgrade | The coordinator listed it. The bucket cannot, so it is upgraded and that node stops serving |
| A controller changes while a member is dead | Changes of the catalog wait up to about 6 s in all. Meanwhile each node reads the roll every 2 s, and the catalog every 1.5 s |
| A machine is replaced under the same name | It [serves only after 4 s](bugs/replaced-process-confirms-a-refresh.md) |

## The cut-over

It deleted 4,300 lines of product code, against the 2,700 of `core/membership`, and ZooKeeper, Curator, Dropwizard Metrics and Snappy. Membership has fibers and a `Bucket` of its own, so that a busy node does not look dead.

`FormatGate` used to ask the coordinator whether an older node runs. It now marks the roll, which any node of 0.3.0 undoes. The mark must be in version 3, or those nodes take it for damage. A flag on the writer would have been wrong: a node still at the gate may pass on the roll of a new controller, and would strip its office. So the roll's own content picks its version. Beside two real nodes of 0.3.0, with and without their coordinator, a new node ended and theirs went on.

What only the cut-over showed:

- **A node's twin was its own majority.** In a cluster of one, the second process with the name answered its own canvass, and the two deposed each other every 3 s. The simulator's clusters had begun at two nodes, and `SecondClusterIT` had once passed by luck. Now only the roll's process, or its successor in the same folder, has that vote. A cluster that is rebooted whole pays with a mark.
- **A node without the store stopped routing when the controller changed.** Each new controller makes every node read the catalog again. Such a node now asks two others to read it, and goes on if it has missed nothing.
- **Health was green while copies refused,** for 200 ms after a contest. A copy's status now goes by the same rule as its searches.
- **Waiting nodes starved the controller.** Thirty new nodes, under a cap for twelve, read the catalog for every request until their first vouch, and the last of them could not be stored for 6 s. My first guess was the lottery. With a second between such reads while the store refuses, the slowest of eight seeds fell from 16.5 to 11.5 s.
- **A starved pair took the office in turns.** Two nodes that shared a core with two busy loops counted each other out, and once wrote nothing for 30 s. The allowance for slowness needed three late nodes, and a controller was its own witness. Now a pair that has been late within 30 s waits 10 s. With that on the controller's side only, and remembered for 10 s, one run of `slow-hand-over` in five still lost track of its primary; with both sides, none in nine. A real pause in such a pair fails over that much later. Three or four starved nodes were not tried.

### On real processes

Five nodes in three zones, the store with S3's latencies and the generator shared four cores of a busy machine, with five shards of four copies. A time runs from the fault until a bulk for every shard is acknowledged. Faults came 10 to 25 s apart, so a successor had often only just restarted. In the heavy runs the cores were 95% busy. The light runs also had a proxy on every link, to cut it. The generator saw no wrong answer.

| | Target | 100 updates and 30 searches a second | 312 and 100 |
|---|---|---|---|
| A writer is killed | 1 s | **1.41**, 0.76, 0.59 | **1.83, 2.26, 1.64** |
| With the controller | 3 s | 2.23, 1.91, 1.83 | 2.61, 2.10, 2.05 |
| A writer is paused | 4 s | 2.85, 2.64, 2.76 | 3.85, 2.88, 3.15 |
| With the controller, as when their zone is lost | 4 s | **4.43, 4.29, 4.08** | **4.61, 4.62, 4.82** |
| A writer is cut off | 4 s | 3.73, 3.13, 3.33 | not run |
| With the controller | 4 s | 3.49, 3.32, 3.42 | not run |

In the heavy runs a kill was noticed in 70 to 110 ms. The rest is the takeover: 0.4 to 0.9 s to seal and claim, and up to 1 s to open, replay and publish. After two of those kills a planned hand-over followed at once, and the writes waited for both. In the one double pause that I traced, the election ended after 2.8 s and the takeover took 1.6 s.

Fetching the log's tail ahead was not built. The tails were under 60 KB, and reading them is one step of the many in a claim.

### Left to do

- Let changes of the catalog settle through the controller, as under [options](#options).
- Give a primary that has just taken over a moment to answer the waiting writes, before a planned hand-over follows.
- Shorten the takeover's chain of requests to the store.
