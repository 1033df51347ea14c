# A change of the roll that had lost could undo the one that had won

**Found by** a review of [the roll's three keys](roll-has-one-key.md). It has shown only in the simulator.

**How it showed.** Two controllers changed the roll within a round trip, and the winner could not reach the one key that the loser took. A reader then met one copy of each, could not reach the third key, and put the loser in place. Both held the lease for 2 to 8 s. If they were of two clusters, one could use an alias that the other had changed.

**Cause.** Two changes could have the same serial number, and that reader could not know which had won.

**Fix.** The keys are now the acceptors of a Paxos register. A change first gets a ballot promised by two keys, so no two have the same. It starts from the newest version that those keys hold, and a reader completes the one with the higher ballot.

Paxos had been turned down for fear that hundreds of nodes which undo one mark would keep outbidding each other. Two rules prevent that. Nodes that read the same state bid the same number, which a key promises only once. A node that sees an unused promise waits 250 to 500 ms before it bids.

| Earlier attempt | Against it |
|---|---|
| A revision that marks leave alone, to break ties | It settled a mark against a controller, but not two controllers |
| A reader that waits for the third key | One race while a key is down would stop the cluster |
| A winner that confirms with a second write | A half-made confirmation beside a whole settlement looks the same as the reverse |

**Cost.** A change takes seven requests and two round trips, where it took four requests. That is each second while a controller lacks the coordinator. A failing key no longer adds 250 ms to it. The stored form has changed, within a format that was not yet released.

**Test.** `StoredRollTest`: `aControllersChangeThatLostNeverUndoesAnothers`, and `allNodesSeeOneHistoryWhileKeysFailDifferentlyForEach`, which the old rules failed on the first of its 200 seeds. `hundredsOfNodesUndoAMarkWithoutOutbiddingEachOther` guards progress. `model/roll.pml` tries every interleaving of two writers and a reader.
