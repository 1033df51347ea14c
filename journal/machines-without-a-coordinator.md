# Real machines, with no coordinator

## The questions

Release 0.2.0 had misses on [48 and 300 machines](three-hundred-machines.md) that [one machine has never shown](load-on-one-machine.md). Since then the coordinator has gone, nodes [arrive warm](arriving-warm.md), and searches [avoid slow nodes](slow-nodes.md).
On one machine a zone's return and the slow nodes now meet their targets, but they hardly missed them there before. So only machines can say:

1. Do requests still wait 10 s as a zone returns, and are a tenth of whole-catalog searches still lost with it?
2. How soon do writes resume after a real cut, a loss of power and a lost zone, now that the bucket elects the controller? They took 3 to 9.4 s.
3. Does an election flap, or a promise break, on hosts that steal processor time?

48 machines showed the zone's faults, so they are enough for these.

## The run on 48

One run of [the brief agenda](../docs/testing/scale.md) at `c3482065`, with TLS, after 150 s of warm-up. The nodes had 2 cores and a heap of 3 GB, on a tunnelled network and shared hosts, whose processors may differ by a factor of two.
They held 64 shards of 62,500 listings, and took 4,000 updates and 13,100 searches a second, of which 400 covered the whole catalog. The store had four machines, and the generator three. Misses are bold.

| Step | Freshness p99, ms | Acknowledgment p99 | Write gap | Routed p99 | Whole-catalog p99 | Answered, %: routed; whole-catalog |
|---|---|---|---|---|---|---|
| Steady, for one minute | 1,090 | 235 | | 10 | 41 | All |
| Merge wave | 1,130 | 281 | | **50.7** | 76 | All |
| A writer is killed | 1,139 | 1,139 | **1,368** | 23 | 59 | All |
| Paused | 1,090 | 2,130 | 3,064 | 17 | 49 | 99.997; 99.92 |
| Cut off | 1,098 | 2,408 | 2,949 | 15 | 42 | 99.998; 99.91 |
| Loses power | 1,098 | 1,245 | **1,737** | 19 | 48 | All |
| Its machine is destroyed | 1,081 | 2,802 | 3,686 | 13 | 44 | 99.998; 99.94 |
| The controller is killed | 1,122 | 251 | 317 | 24 | 61 | All |
| The roll takes no writes | 1,098 | 243 | | 16 | 45 | All |
| A move and a restart | 1,098 | 249 | 514 | 18 | 46 | All |
| A zone is killed, without the controller, and returns | 1,171 | 754 | 1,524 | 38 | 1,081 | **99.07; 91.0** |
| Half the cap | 1,090 | 240 | | 25 | 50 | All |
| A hostile store | 1,098 | 254 | | 13 | 41 | All |

Freshness leaves out the replica that was held back on purpose. The store got 4.6 requests a second for each node. No answer was wrong in 66 million hits, and all 256 copies passed the audit.

**Failover.** Every fault was within its 4 s, but a kill is not within its 1 s. There was one election, when the controller was killed.

**The lost zone.** It is no better than 0.2.0's 87 and 92%, but now we know why. All refusals fell in 20 s, and those that name a node name the same one. The agenda had restarted its group's other survivor 10 s before.
That node was cold, so its copies counted as loading. It spent both cores on replaying 28,000 past searches, and **was never asked for a real one**, while its neighbour refused about 470 a second. Every whole-catalog search needs that group. The other survivors that we sampled stayed under 1.2 of their 2 cores.
[A warming copy now takes what the others decline](bugs/warming-copy-never-asked.md). One machine never showed this because its runs restarted no node just before the loss.

**The zone's return.** No search was refused. For 6 s some whole-catalog searches and bulks took up to 3 s, where 0.2.0's took 10. Routed searches stayed under 0.11 s.
We take the slow ones for those that entered a new node before it was ready, and waited for its first TLS connections to all the others. That was not isolated.

### The judge said "violation"

It found one, in 22,247 acknowledged writes, 10,259 searches and 72 takeovers: a head named a manifest that was stored 4 ms *later*. The two were on different store machines, and **we had not synchronized their clocks**, which the method demands. That rule allows for no difference between clocks.

Where both were on one machine, the head came at least 9 ms after its manifest, in all 16,775 cases. The four smallest gaps between machines, of −4 to 8 ms, all had their manifest on the same machine. So that machine's clock was probably some 15 ms ahead.
We left the judge as it is, and this run does not count as a clean verdict.

We later ran three nodes of 0.4.0 on a store of two members with one clock. The judge passed it, and all 521 objects with a manifest came at least 13 ms before the head that named them, 33 of them on the other member. With one member's times moved ahead by the least of those 33 gaps and 4 ms more, it found exactly one violation, of `published_objects_exist`. So skew is enough to explain that verdict, though the machines' own clocks can no longer be read.
