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
Five shards on one node, fed 200 texts of 1.9 KB a second each for a minute, then uploaded 6.4 KB for each in place of 12.2, on 0.56 cores in place of 0.73. That was one run, and **we did not run it on many machines again**. A feed of old ids at that rate still counts as no load.

## What went wrong

- **A new controller undid the spread.** We had kept it out of the layout, thinking that a change of controller is rare. But a controller that is given primaries passes its office on, so most spreads begin with one. The shards went out and came back within a second.
- **Late hand-overs passed for the end of the feed.** Under load a hand-over waits 12 s for a quiet moment, and a new primary's first report has no rate. The second run above was gathered as it ended, probably for that reason, and a test of the planner showed it. The planner now counts from the hand-over.
- **Full nodes traded shards.** A full node's rate shows what it can take and not what it is offered, so two of them looked uneven. A full node now gets nothing.

## What to try next

- Spread to all but one or two members, and send searches there. The write-only row suggests that this keeps the searches' p99 for little of the rate.
- Hand over at once for a feed, since no quiet moment will come. That would save 12 of the first 35 s.
- An index with no replicas is not spread, though that is how a first load is often done.
