# A change of the roll could be missed if one key was lost while another failed

**Found by** the author of [the fix before](rebuilt-roll-key-forgets-vote.md), as what remained of it. It has shown only in the simulator.

**How it showed.** A repair could not fence the other keys, so a slow round won with a vote that was gone. And a node that had just started took a deleted key for an unwritten one, and read the old roll.

**Cause.** Only the repair guarded such a round, and it cannot wait for a key that takes no writes. Only a node's memory said that a key had existed.

**Fix.** The round guards itself. A repair reads an unfenced key 250 ms after the loss, so a step that took about that long reads the keys again, and needs two that still have its vote. And a node that has seen all three keys bids from 2^40 on, so any one key tells a new reader that a missing one was lost. To earlier releases that is a ballot like any other.

**What remained** until [a later fix](lost-roll-key-passes-for-new.md). A key that was last written before any node had seen all three says nothing. The bucket is then just as if the missing key had always failed, where two keys must be enough. A read that waits over 250 ms between its two keys is not checked again, so by our reasoning it could see a change whose round then loses.

**Cost.** Three reads for each step of a round that takes 240 ms or more. A new node waits, as a running one did, while one key is lost and another fails.

**Test.** `model/roll-repair.pml`. In `StoredRollTest`: `norCanItIfTheOtherKeysRefusedTheRepairsWrites` and `aNewNodeLearnsFromAnotherKeyThatACopyHasVanished`.
