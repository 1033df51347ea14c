# The simulators on new seeds

A build runs only the first few seeds of each simulator, and earlier bugs had shown only past the 400th. So we ran new ones for about half an hour, in eight processes on a busy machine. The counts add up builds from before and after the fixes.

| Simulator | New seeds | What failed |
|---|---|---|
| `SimulationTest` | 44,029 | 1007212: [a reopened copy missed a refresh](bugs/reopened-copy-misses-a-refresh.md) |
| `ElectionFaultsTest` | 3,753 | 50130: see below |
| `SignsOfLifeTest` | 1,120 | |
| `WriteSimulationTest` | 1,255, and 512 with late requests | |
| `RebuildSimulationTest` | 1,578 | |
| `HistorySimulationTest` | 819 | 100060: [a cancelled reading stopped a history](bugs/cancelled-reading-stops-a-history.md) |
| `SnapshotSimulationTest` | 909 | |
| `ScheduleSimulationTest` | 908 | |

In seed 50130 no promise broke, but the office moved 67 s after the test had stopped making faults, and the test allows 65. A node had lost the store during a takeover, so it was passed over for a minute. It then got its primaries back, and as a writer it handed the office on.
A shorter penalty would try a node with crawling downloads more often, so we changed neither it nor the test. The seed is kept as an expected failure.

## A seed on other cores

The write path's helpers, its admission and the merge lanes were sized by the machine's cores, and each thread that starts draws a number. So every simulator on real Lucene ran other schedules on 2, 4 and 32 cores. They now always have the pools of 32.

Of 15 such schedules, 14 then ended on the same random number with all three counts. Seed 1 of the snapshots has two courses even in one process, and seed 1 of the rebuilds once had. We did not find why.

## A lost zone on other hosts

`BusyClusterTest` loses a zone of 24 nodes with three seeds. Of the first 30, 13 miss its bounds, with routed p99s of 65 to 1,409 ms. A seed also draws the hosts' speeds, in turns with each node's other draws.

The simulated clients send all of a group's routed searches to its last replica, which has one network thread. On a slow host that thread falls behind, while the other core is partly idle. A real node then refuses requests, but a simulated one queues them.

| On those 30 seeds | Result |
|---|---|
| Timing the network threads' queues | The longest wait follows the routed p99: 696 and 668 ms, 771 and 733, 1,150 and 1,122 |
| Without `KindMeter.displaces` | The same routed share and p99s on every seed |
| A wide quote is remembered for 1 s, and not 10 | The same 13 miss, most of them by more |
| Hosts that are a quarter faster | All searches are answered, and the worst routed p99 is 74 ms |

So neither suspect from [the sale day](sale-day.md) explains these misses. That does not clear them on real nodes. Two slow seeds are now expected failures, and the cases that require every answer also count searches that never end.
