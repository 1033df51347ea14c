# A client gave up while some nodes were running

**Found by** `sluice bench sale-day`, which failed to start once in seven runs.

**Cause.** The commands' client tried three nodes at random, and then gave up. The sale day lists the nodes that it will add later, so its first call could draw three of those. Any command could do the same with three nodes down.

**Fix.** A connection that cannot be opened uses up no try while another node is not known to be down.

**Test.** `DeadEndpointsTest`, with one running node among 100.
