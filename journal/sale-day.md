# What a sale day still misses

Overload and a lost zone miss [their targets](../docs/performance.md#a-sale-day). We built a remedy for each, and kept neither. **Every figure here is one run.**

## Measuring an overload

With a sixth of the cores, shared with the store, the generator fell 14 s behind at 15,000 searches a second. It now has all that no node uses. On eight cores its delay at 16,000 was 2 ms at the p99.
Making nodes share cores, to lower the peak, does not work: eight cold nodes on four cores did not settle in a minute, and failed each other over.

## Refusing where a search enters

We guessed that goodput is lost to late refusals. A search for another group is read, parsed and sent on before it is refused. And each node keeps the mix of kinds by its own counts, in `KindMeter.displaces`.

In [the patch](patches/refusing-at-the-entrance.patch) each node counts the refusals that its clients' searches meet, for each group or index, and caller. It then reads only a quarter more than are being taken. It keeps the mix there too, and `displaces` is gone.

The simulator had 12 one-core nodes behind a balancer, a quarter of whole-catalog searches, and costs that we guessed. Each row is a draft, at three times what the nodes carried.

| | Routed goodput, % of peak | Whole-catalog | Messages a second, for each node |
|---|---|---|---|
| As it is | 105 | 61 | 1,348 |
| Refusing on entry, with no rule for the mix | 263 | 42 | 1,006 |
| With the mix kept by each scheduler | 180 | 62 | 933 |
| With the mix kept on entry, and a surplus of a tenth | 105 | 86 | 583 |
| A surplus of a quarter | 104 | 93 | 577 |

**Real nodes showed no such gain.** There were eight of one core in two groups, overloaded for 25 s. The two runs were on different machines of one kind.

| | Offered a second | Routed goodput, % of peak | Whole-catalog | Their p99s, s | Acknowledgment p99, s |
|---|---|---|---|---|---|
| As it is | 16,045 | 87 | 67 | 2.1 and 2.2 | 1.7 |
| The patch | 14,101 | 83 | 71 | 2.6 and 2.5 | 4.0 |

The timelines say why. These are whole-catalog answers in single seconds, as a share of the peak:

| Second | 0 | 1 | 2 | 3 | 4 | 6 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| As it is, % | 15 | 13 | 21 | 53 | 54 | 71 | 72 | 70 | 65 | 78 | 72 |
| The patch, % | 21 | 6 | 8 | 13 | 50 | 57 | 83 | 89 | 108 | 97 | 95 |

- **The first five seconds decide the p99,** and our simulations had skipped the first three. Nothing is refused for a second, by design, and answers then take up to 4 s until the backlog is gone. After that the routed p99 was 80 to 475 ms in both.
- **The patch may gain in a long overload.** From second 16 it answered about as many of each kind as at its peak, or more. Five sampled seconds do not prove that.
- Goodput rose for 15 s in both. Probably the paths that refuse were being compiled, which a warm-up could do beforehand. In one profile the compiler took a sixth of a node that had just begun to refuse.

The simulator caught three faults in the drafts. Counting only from the first refusal made 16 refusals cause 498 more. Letting each kind yield to the other left a tenth of the cores idle.
And with a zone lost, refusing on entry took 96 nodes from 79% of whole-catalog searches to 74%, so the patch does it only in a surge.

## A lost zone

On 12 nodes, 52% busy, the survivors were over 80% busy at once. Of the first 16 seconds, only the fourth to sixth had refusals, 607 in all, and by the eleventh the nodes were at 50 to 80%. So this miss too is a start, and no lack of capacity.
We did not find out what those seconds' CPU goes to. Takeovers and code that is not yet compiled are the suspects.

A node that takes office adds 250 ms to its quotes. Other copies then queue for 510 ms before they pass a search to it, though they refuse at 250. That seemed to explain a p99 of 376 ms and a p99.9 of 506, in one run with a writer slow to reach the store.
But two more runs of that row, with no change, gave p99s of 73 and 74 ms. [Adding 25 ms](patches/shorter-wait-in-office.patch) moved the simulator's lost zones both ways, and was not run on real nodes.

`BusyClusterTest` holds only for its own hosts. One more timer in a simulated node, which moves the later random draws, took a routed p99 at 24 nodes from 20 to 1,327 ms.

## After every machine is rebooted

The wait of 20 s stays. The bucket cannot tell a rebooted controller from one that is cut off with its nodes, so its [lease](membership.md) must run out. The same folder with another boot id proves nothing, since a copy of a running machine's disk looks the same.

## Next

1. Refuse sooner when searches come three times as fast as they end, and rehearse refusals in the warm-up. Then try the patch again, for some minutes.
2. Profile the survivors in a lost zone's first five seconds.
