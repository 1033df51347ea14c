# A controller behind a one-way cut kept its office

**Found by** independent tests of the cluster.

**How it showed.** With one node of four down, a controller that could not call out counted the two healthy nodes out, for as long as the cut lasted. A controller that nobody could call stayed too, so no new node joined and no order was taken.

**Cause.** A candidate needed most of the roll's processes, and the dead counted against it. And nothing tested the way from a node to the controller.

**Fix.** A candidate needs more supporters than there are live members who do not support it. Its bid marks those that answer it as alive, or the other side could outnumber it in turn. The first three successors call the controller each second. If two of them keep failing, it invites those. An invited heir must reach half the live members, so that two nodes which can call only each other depose nobody.

**What remains.** With just one other live node, nobody can tell which end is at fault, and the controller stays.

**Cost.** Three more calls and probes a second in a cluster. No message changes, and nodes of 0.4.0 just do not make those calls.

**Test.** `SignsOfLifeTest`: the healthy nodes serve within 8 s of the first cut, and a new node joins within 15 s of the second. `model/office.pml` already lets a bid choose its live members.
