# One partition gave two controllers, and each side used old aliases

**Found by** an independent test of the core.

**How it showed.** One of four nodes was cut off together with the coordinator. An alias swap was acknowledged on one side, and the other searched the old index for up to 10 s. The sides took every shard from each other, 53 terms in 45 s.

**Cause.** A controller may act with the coordinator's backing or with most nodes, and those were on different sides. Any probe made a node believe that it would be told of changes.

**Fix.** Two parts.
- A probe vouches for the catalog only if its controller has the coordinator and hears half the nodes. Of two that act, neither has both.
- A controller without the coordinator rewrites the roll every second. An elected node that sees that beat, and hears under half of its nodes, does not take office or gives it up. That matters for answers too, since a lone controller would drop the rest after a minute and count as a whole cluster.

Letting the higher epoch win was simpler, but gave every shard to the one node and stopped the other three.

**Cost.** While the coordinator is down or most nodes are absent, each busy node reads the catalog every 1.5 s, and changes take that long. If the store is down as well, searches are refused after 1.5 s and not 10. A controller without the coordinator makes two requests a second.

**Test.** `ElectionTest.theSidesOfAPartitionDoNotTakeTurns` and `ElectionFaultsTest`.
