# A second region that follows the bucket

**The problem.** The loss of the bucket's region ended the shop. The only standby was a copied snapshot, which cannot be refreshed while it serves. A far cluster should pull finished segments, index nothing, keep P2 to P5, and be able to take over: losing nothing by plan, and a known set of writes by force. [The protocol](../docs/internals/protocol.md#another-region) says how that works. This entry has the reasons.

## Following

Each followed shard has an *importer* in place of a primary. It has a term, a head and seals like any primary, so the follower's own failovers, replicas and cleanup need nothing new. Its other half is an ordinary replica's `Copy`, pointed at the leader's bucket. So shared packs, proofs, deposed primaries and catching up are each written once.

| Question | Options | Chosen, and why |
|---|---|---|
| Who copies? | The store's own replication; the leader; the follower | The follower. A store's replication reorders objects, and a promotion could then replay a record from behind the leader's seal (`BREAK_SLOTS_COPIED_OUT_OF_ORDER`). A leader that pushed would be slowed by a dead follower |
| Where does the leader's log go? | The follower's own log; its manifests; small files in its checkpoints | Files. They are packed, cleaned and snapshotted like any other. Its own log would double the follower's requests, and its takeovers would have to tell two kinds of record apart |
| How does a replica know that it is under 10 s behind the leader? | A lag in the importer's head; reading the leader's head and log itself; asking the importer | It asks. A lag in a head says nothing of that head's age. Reading was the first design, but the leader's log would cross the link once for each node |
| Is the leader's head enough? | | No. After a promotion it never changes again, and would prove an old checkpoint for ever (`BREAK_NO_PROOF_FROM_OWN_BUCKET`) |
| Who waits for a large merge? | The follower's searches; the leader's merge | The merge, for a bounded time. Otherwise the follower would be stale while it copies the segment twice, and refuse after 10 s |
| Is a paused follower healthy? | Red, since it refuses searches; green | Its copies are, as a fenced index's are. While it was red, no move of them could end, and a node could not be drained. The index was green at first, and [is now yellow](bugs/green-while-paused.md) |
| What do pins protect? | | Only progress. The model's leader deletes an old checkpoint at any moment, and the promises hold. So a pin may expire by a rough clock |
| Has the follower the leader's uuid? | | No. It could not be deleted and followed again while its old files wait for cleanup. A token is mapped by the peer's uuid |

## Requests to the leader's store

With twelve nodes a side, the follower made 65 to 71 requests a second beside the leader's 56. That took the store over its cap of 120, and the leader's acknowledgments reached 1.7 s during merges. The first guess was that the follower's writers polled the same things, and should share their reads. The store's counts by kind showed otherwise. With one writer a side, the follower alone made 23.6 a second: 14.0 for the log, 6.4 for the head, 2.2 for packs and 0.9 for the catalog. Three such pairs explain the total. Nearly every slot that it read was in a checkpoint a second later.

The log was read for two things: to know that no acknowledged write is overdue, and to keep the last writes in a forced promotion.

| Option | Verdict |
|---|---|
| One node reads for all | Saves nothing if the two clusters group their shards alike, and sends the log between nodes |
| Date a checkpoint by counting heads | It rests on the order of the writer's passes, and costs up to two more seconds of claimed age |
| Read the log until the store refuses | The leader's writes are refused with it, each time that it finds the cap again |
| **After each checkpoint, find a slot free that the next will just reach** | Chosen. Writes are acknowledged in the log's order, so that checkpoint has all from before the look. It is two requests, however many slots there are. If checkpoints are late or far apart, the log is read as before |
| Read the head when the next checkpoint is expected | About 2.2 reads a second, against 2.5 for a fixed 400 ms. Not worth the state |

The leader paid too. Each merge that waited for the follower's receipt looked for it twice a second, as an urgent request, which is 32 a second when 16 shards merge. It now looks first after 2 s, then ever less often, and within its share.

| Each change by itself | Before | After |
|---|---|---|
| Passing over the log: reads of slots in 10 s, in six simulations | 167 to 212 | 10 or 11 |
| Heads every 400 ms in place of 200, with one check of a free slot a second in place of two: reads in 10 s | 70 to 77 | 36 to 39 |
| Both, on real processes with one writer a side: the follower's requests a second | 23.6, 21.6 | 8.1, 9.4 |
| The price, in those simulations: how long before a cut link a forced promotion's `complete_until` lies | 0.3 to 0.9 s | 0.9 to 2.2 s |

The rarer looks for receipts made no difference that showed in that small setup, whose merges end within seconds. Neither did a share of 20 requests a second for the follower's downloads in place of 50. Under a cap of 40, a first load then took 15 s against 14, the store refused 23 requests against 20, and the leader's acknowledgments had a p99 of 0.22 s both times. So the share stayed.

## Changing the lead

The first design kept a role and an epoch in each shard's owner record. The code showed something simpler. The role is in the index's catalog entry, and a fenced index is an ordinary one whose writes are blocked. A new primary reads the catalog before its first write (`BREAK_SUCCESSOR_TRUSTS_ITS_CATALOG`), so a fence is one conditional write of the catalog, and then the seals that depose the primaries of that moment (`BREAK_FENCE_WITHOUT_SEALS`). It needs none of the leader's nodes.

The fence cannot reach the leader's witnesses, so it waits between its seals as any such takeover does. That wait is most of a planned switch. Asking a live primary to release its shards would save it, and spare the writer's other indices a failover, at the price of a second way to fence.

Nobody tells the old leader's nodes of the fence. The first version relied on their next read of the catalog, and until then they answered as if they were current. A longer run of the simulator and a test on real processes both found that. Now the end of a term, or a token that names the follower, makes a node read the catalog first. The simulator checks each copy's claimed age, and not only the limit.

That rule applied only to an index that the node knew to be followed. But nobody tells it of the follower's pin either, and a pause or a cut link takes the pin away. So a prompt promotion left old copies that claimed an age of 0.1 s and lacked a write from 3.6 s before. A new primary whose read of the catalog failed also answered gets, and a token of the new leader was ignored.

| Option | Verdict |
|---|---|
| Wait until the pin has stood for the 10 s between reads of the catalog | Wrong, since reads may fail. A node goes by a catalog for 30 s, and that wait would miss the switch's 10 s |
| Read the catalog before the first proof of every term, in every cluster | Every node would read the whole catalog for each new index, where it is now sent the change |
| Say "fenced" in heads and owner records | A head that was sealed before the fence says nothing, and it needs a new format |
| **A lease: a catalog that is under 5 s old needs no second look, and the new leader waits 5.1 s after the fence** | Chosen. It needs no pin, so it covers a first start, a resume, a pattern and a forced promotion alike. The wait overlaps that between the seals. Other clusters pay at most one more read for a node in 5 s, while terms change |

Two clusters that followed each other once undid a change of a script, by taking back the other's copy of its earlier text. Comparing texts cannot tell that echo from a rollback, so the catalog notes where each item's last change came from.

**Eras.** The old leader may raise its terms while it is cut off. So terms come in eras of 2²⁰, and each change of role begins a later era than both sides knew. File names then never collide, and the old leader follows back with the segments that it has. Two promotions that cannot see each other still get different eras (`BREAK_ERAS_CAN_TIE`), and the later one fences the other.

**What was left behind.** The old leader does not know of a forced promotion. It goes on trimming its log and forgetting deletes, so its log cannot be what keeps those writes.

| Option | Verdict |
|---|---|
| The leader keeps its log from the follower's last position | A dead follower fills the leader's bucket |
| It keeps it until the pin expires | The export is exact only if the link returns in time |
| **Export the difference between the old leader's last state and a snapshot of the new one's first** | Chosen. Documents with later sequence numbers were written, and ids that are gone were deleted. It gives each document's last write, and not every one |

The export's `create` actions first had no condition but absence. So they brought back a document that the new leader had since been sent a delete for, and the judge's rule had been narrowed to allow that. Such a delete does leave a marker, but a create ignored it, and it expired in a minute. Now the promoted index holds its markers, as a rebuild's source does, and a create names the promotion's first term. Holding them for a fixed time was rejected: the shard's clock stops without a primary, so nobody could say exactly when a replay must be refused. The promotion's snapshot is in the catalog, whose changes every primary sees in one order, so that ends both the holding and the replays.

## How it is checked

| Model | Bounds | States | Rules that each fail a check when removed |
|---|---|---|---|
| `region-follow.pml` | Three writes, a failover on each side, cleanup at any moment, one forced promotion | 547,000 | 9 |
| `region-promote.pml` | Three writes, two promotions of either kind from either side, one failover | 697,000 | 7 |
| `region-fence.pml` | One copy at the old leader, two failovers, reads of the catalog at any time or never | 20,000 | 4 |

The first model once ran its three parts together, and was stopped at 33 million states. They share nothing but what they read, so each now runs beside the leader alone.

The models have one shard and no definitions, and only the last has a clock. `RegionSimulationTest` covers those: it runs two clusters of real Lucene shards on two simulated stores, with faults on both sides and a cut link.

With `LeaderProofs`, the replay of the tail or the wait for the leader's last write taken out, it fails within its six usual seeds.

## Figures

Commit 0b08d2b0, one run each, with both regions on four cores of a busy machine. The updates are the standard 1,000 a second on 16 shards with three replicas. The searches and the catalog are far smaller than the standard ones. The follower then still read the whole log.

```sh
bin/sluice up --dir D --regions 2 --nodes 4 --zones 2 --store-rps 120 --heap 900m
bench/regions D --items 40000 --updates 400 --searches 50 --warm-up 120s
bench/regions D --reuse --searches 50 --warm-up 5s --duration 35s    # and with --force-merge-at 5, or PROMOTE
```

| | Target | Steady | Every shard merged |
|---|---|---|---|
| The follower's freshness, p99 | 3 s | 1.72 s | 1.66 s |
| Bytes across the link, for each that the leader stores | 1.2 | 1.00 | 1.00 |
| Requests a second to the leader's store, and the follower's part of them | 120 | 41, 23 | 54, 25 |
| Requests a second to the follower's store | 120 | 13 | 18 |
| Cores of the leader, and of the follower with all searches | | 0.79, 0.86 | 0.87, 0.89 |

Under that traffic a planned promotion took 5.2 s and lost nothing, and a forced one took 2.4 s. With two nodes a side and no searches or markers, the leader used 0.70 cores and the follower 0.40.

The importer first hedged its reads of packs, as a replica does. Short runs then sent up to 1.36 times the stored bytes, and at most 1.01 without.

With one shard of 200 MB, a pause during which it grew by 12 MB cost 13 MB, and following back after a switch 16 kB. A merge of 340 MB over a link of about 6 MB/s outlasted the leader's wait. The follower was about 1 s behind until then, and once 8.6 s.

### Twelve nodes a side

Commit e2d2305f ran three times on the standard traffic, with both regions on 32 cores. The first column is one run of d7c0d325 on another day, which did not take turns with them. In the first two runs the host kept the cores waiting, for a quarter to a third as long as they worked. Routed searches then had a p99 of 1 to 11 s, with or without a follower, against 12 and 22 ms in the third.

```sh
bin/sluice up --dir D --regions 2 --nodes 12 --zones 3 --store-rps 120 --heap 2g
bench/regions D --items 200000 --markers 30 --warm-up 40s --duration 15s
bench/regions D --reuse --markers 30 --warm-up 4s --duration 20s --force-merge-at 3
```

| | Target | Before | Steady | Every shard merges |
|---|---|---|---|---|
| Requests a second to the leader's store | 120 | 124 to 128 | 69, 70, 72 | 89, 91, 95 |
| The follower's part of them | | 65 to 71 | 18, 18, 18 | 25, 24, 29 |
| Requests that either store refused | | | None | None |
| The leader's acknowledgment p99, ms | 300 | 230; 1,732 in merges | 258, 268, 217 | 240, 228, 217 |
| The same with the follower paused, in the first two runs | | | | 231, 230 |
| The follower's freshness p99, s | 3 | 1.68; 1.86 in merges | 1.83, 1.85, 1.69 | 1.77, 1.78, 1.70 |
| Bytes across the link, for each that the leader stores | 1.2 | 0.98; 1.00 | 0.96, 0.91, 0.99 | 0.99, 0.99, 0.99 |
| Requests a second to the follower's store | 120 | 31 to 41 | 35, 36, 35 | 44, 42, 40 |

Single seconds of the merges had up to 151 requests, which the store's burst took. One planned promotion under that traffic took 8.5 s.

## What is left

- A log that has to be read crosses the link once for each of the follower's writers that has shards in it. One busy index that refreshes seldom has its writer's whole log read.
- The leader's controller keeps no part of the cap free for a follower.
- A promotion is of one index, and of [those that take its place](descent.md#the-duty-to-fence) in the old region. The export refuses if an alias has moved there.
- After two forced promotions that did not see each other, the export refuses. It would need the state at the first fork, whose snapshot may be gone.
