# Spreading primaries during a feed

## Problem

A group has one writer. When all its listings were sent again, that node was full and the other three were nearly idle: 59% of the cores did nothing.
Moving one primary to each node by hand gave five times the rate. The target is three times, with no operator, while searches keep theirs.

That feed also uploaded 14 KB for a listing of 1.7 KB. No single shard got enough to count as a load, so each listing was indexed by Lucene's buffer and merged five times.
On 300 machines those bytes filled the store, with the writers 28% busy.

## The roofline

Four nodes of two cores spend about 1.6 cores on 300 searches a second and on following each other. A warm writer takes about 5,500 standard listings a second for each core.
So one writer can reach 11,000, and all four about 35,000. Twelve senders of 500 need an answer within 170 ms for that, and the log alone takes about 100.

## Options

`bench/refeed.py --items 100000 --seconds 20 --lead 45`, on a quiet machine, with three clusters side by side on cores of their own. Each row has the same eight cores for its nodes. Times are the p99 of a typical second, in ms.

| | Listings a second | KB uploaded for each | Routed search | Whole catalog | Freshness |
|---|---|---|---|---|---|
| `29d3babb` | 6,775; 7,775; 7,425 | 6.3 to 6.5 | 6 to 8 | 14 to 22 | 1,290 to 1,440 |
| One writer, with [cheaper indexing](cheaper-loads.md) | 9,526; 8,551 | 4.6; 4.9 | 12; 7 | 21; 28 | 1,120; 1,250 |
| Merging elsewhere, at best | 10,876; 10,647 | 4.2; 4.3 | 10; 10 | 23; 34 | 1,050; 1,120 |
| Two write-only nodes, two that search | 18,501; 17,626 | 3.6; 4.0 | 10; 8 | 23; 20 | 1,430; 1,500 |
| **Spread over four**, at `ecc1654c` | 18,601; 14,126; 14,501 | 5.8; 7.0; 6.3 | 30; 36; 23 | 39; 41; 26 | 1,720; 1,480; 1,590 |

**The spread gave 1.8 to 2.7 times the rate, and so missed the target. Routed searches missed their 25 ms in two runs of three.** No answer was wrong, and no bulk was refused.

Only the spread is built. The other two are stand-ins, made by an operator's moves ([feed-designs.patch](patches/feed-designs.patch)).

- **Merging elsewhere** let the writer's merge threads run on the other nodes' cores, so no byte had to travel. Even so it gains a fifth, which is the merges' share. A real one would also need a protocol for a segment that the primary did not write.
- **Write-only nodes** did better than we expected: as fast as the spread, with far better searches. But they had been indexing for 45 s, and the spread's three new writers for 10 to 20, with their compilers still at work. They also leave two replicas of three and half the cores to searches all day, or need a copy of every shard first, which takes minutes at full size.
- **The spread** costs nothing until a feed comes, and copies nothing then. Its nodes were not full, at 1.4 to 1.9 cores. A bulk waits for the slowest of four writers, and each of those also downloads the other three's segments.

After the last fix below, nodes of one core ran once each on a crowded machine, with `--items 40000 --searches 90 --lead 75`. `e43138db` took 10,325 listings a second and `29d3babb` 4,150, which is 2.5 times. The routed p99 was 60 ms against 14, and freshness 1,420 against 1,220.
The slowest bulk around the hand-overs took 4.7 s there, and 1.5 s on two cores. With one writer it had taken 6.7 and 3.2.

## The design

A primary reports the bytes that it has indexed, and whether its process used 70% of the processors. We chose that over the depth of its queue, which also grows when one shard's turns are the limit, and moving does not help then.
The planner then changes only which copy is meant to lead. The hand-over is the ordinary one, so neither the protocol nor its models changed.

**Requests.** A spread group needs 54 more a second, and is allowed only while all steady needs stay within 60% of the cap. With 300 nodes and a cap of 3,000 that is about eight groups of 75 at a time. So a feed of the whole catalog there gains little until a writer needs fewer requests.
The runs above made 125 to 155 requests a second, against 70 before. Replicas still pull everything from the store, so a primary's bytes do not depend on them.

**Priority.** A feed's threads had the priority of searches, and its helpers that of whichever thread had started them. On nodes of one core we changed them from outside, for 14 s each:

| Nice value of the feed; of searches | Routed p50; p99, ms | Listings a second |
|---|---|---|
| 5; 5, twice | 7.7; 95 and 10.5; 85 | 9,098 and 12,903 |
| 15; 5 | 5.7; 58 | 8,609 |
| 15; 0 | 5.3; 42 | 11,889 |

With no feed it was 3.5; 30. The rate rose all the while, as code was compiled. We took 10, which uploads have already. What is left is G1's pauses, of 20 ms about twice a second, and uploads and downloads at the usual priority.

**A thin feed is a load.** Shards that each index 0.4 MB a second count as one load if together they index 2.5 MB. Such a shard would take ten minutes to fill a pile, with hundreds of flushes in every search, so it merges 32 at a time, unless the feed has brought most of it.
In the policy's test that merges a listing 1.8 times. We had guessed 1.5.

**On 300 machines that saved nothing.** One slow store machine held the load to 200 listings a second for each shard, which was just under both thresholds. The stores wrote 251 GB, against 248 before.
So a shard that is mostly new ids of the feed now needs only 0.1 MB a second, and 1 MB with its neighbours, and keeps that standing through a stall of 30 s. A sale changes old ids, and never gets there.
Five shards on one node, fed 200 texts of 1.9 KB a second each for a minute, then uploaded 6.4 KB for each in place of 12.2, on 0.56 cores in place of 0.73. That was one run, and **we did not run it on many machines again**. A feed of old ids came [later](#a-thin-feed-of-old-ids).

## What went wrong

- **A new controller undid the spread.** We had kept it out of the layout, thinking that a change of controller is rare. But a controller that is given primaries passes its office on, so most spreads begin with one. The shards went out and came back within a second.
- **Late hand-overs passed for the end of the feed.** Under load a hand-over waits 12 s for a quiet moment, and a new primary's first report has no rate. The second run above was gathered as it ended, probably for that reason, and a test of the planner showed it. The planner now counts from the hand-over.
- **Full nodes traded shards.** A full node's rate shows what it can take and not what it is offered, so two of them looked uneven. A full node now gets nothing.

## Keeping members for searches

The write-only row suggested a spread to fewer members. So the planner now leaves out enough of them to answer the group's searches, and any that would not lessen the most shards on one node. Four shards get two writers.

The same command, with two clusters side by side on eleven cores each. Two more systems were loading on the same disk, which the first runs above did not have. The slowest bulks took 1 to 8 s, and the writers were not full.

| | Listings a second | Routed search | Whole catalog | Freshness |
|---|---|---|---|---|
| The release, once | 7,875 | 7 | 17 | 1,320 |
| Spread over four | 10,226; 18,801; 15,976 | 45; 30; 24 | 49; 45; 31 | 2,520; 2,180; 1,870 |
| Over two | 6,750; 11,026; 13,326 | 31; 18; 26 | 31; 29; 28 | 2,160; 1,610; 1,600 |

**Neither reached three times the rate, and both missed the searches' 25 ms in two runs of three.** We had expected the write-only row's 18,000. But each of the two writers also had replicas of the other's shards, and answered its own clients from those. A member that only did that used 0.6 of its two cores.
So a writer of a spread group now quotes 30 ms more, as a node that takes office does, and searches go to the others.

**That last step has not been timed on cores of its own.** On four crowded cores for everything, the two writers then got about 3% of the shard searches, and no answer was wrong. The rate and the p99 of that run mean nothing.
In it all four primaries were on one node for about 20 s. Probably the starved first writer had stepped aside as a laggard, but we did not keep the logs.

We kept the smaller spread, since searches come first. A group that nobody searches still spreads over all.
Three times the release's rate is 23,600 a second, which takes about four cores for indexing alone. Two writers of two cores cannot reach that. Three could, with a number of shards that three divides.

`sluice check --feed` keeps a group spread under faults. On thirteen cores it passed with 1.2M writes of the feed, five moves of primaries, of the feed's index and one other, and a gathering. Its faults were late writes, stalled fetches and reset connections. It has not run with kills.

## A thin feed of old ids

A sale and a thin feed can index as many bytes. But three quarters of a sale's writes are changes in place, and nearly none of a feed's. So the lower thresholds now hold for any shard whose writes are two thirds whole documents, new or old.

`bench/thin-feed.py --items 200000 --seconds 100`, one run each, at 150 listings a second on each of five shards:

| | KB uploaded for each | Cores | Mean segments of a shard |
|---|---|---|---|
| `36ee33b8` | 17.6 | 0.45 | 6.7 |
| As a load | 12.1 | 0.36 | 21.1 |

Both are high since these shards are small. They pack no sources, and replacing three eighths of one has the rest rewritten for its deletes. We did not count that part.
The price is fourteen more segments in each search. A shop pays it all day if it replaces over 500 whole documents a second on each writer, and changes few in place.

We also weighed a rent that rises with a shard's rate of writes, with no thresholds. That would add segments in a sale too, when searches can least pay for them.

## After cheaper changes of text

The same command at `1c14410a`, in turn with the release on ten cores of a machine that ran the test suite. The store and the generators had two of those. [Short listings](short-listings.md) has the changes.

| | Listings a second | KB uploaded for each | Routed search | Whole catalog | Freshness |
|---|---|---|---|---|---|
| The release | 7,189; 6,051; 6,751 | 6.8; 6.4; 6.9 | 9; 13; 9 | 28; 38; 25 | 1,260; 1,270; 1,240 |
| Over two | 15,476; 15,426; 15,801 | 3.5; 4.5; 4.6 | 53; 42; 22 | 46; 42; 32 | 1,710; 1,700; 1,500 |

**That is 2.3 times, and routed searches missed their 25 ms twice.** On quiet cores they had taken 16 to 22. We did not find out whether the machine or the deleted documents that a load now keeps made the difference.

The two writers' processors bound the rate: they used 1.7 to 1.8 of their two cores, and the others 0.7 to 0.8. In a profile on shared cores a writer spent about 250 µs on a listing. A sixth was its compilers, a sixth requests and fibers, an eighth merges, and a twelfth packing the log.
Three times would need about 180 µs, or more writers and the searches' p99 that comes with them. Spreading sooner would only warm the second writer earlier.

## What to try next

- Hand over at once for a feed, since no quiet moment will come. That would save 12 of the first 35 s.
- An index with no replicas is not spread, though that is how a first load is often done.
- A writer with one fed shard keeps it, however slow its machine. On 32 machines, one whose host withheld half its CPU set the pace of a whole load, with three idle replicas beside it.
