# A lost key of the roll passed for one that had never existed

**Found by** the author of [the fix before](roll-under-two-faults.md), as what remained of it. It has shown only in the simulator.

**How it showed.** One key missed a change, the store lost a second, and the third failed for a while. A node that had just started read the old roll. If the first key had failed since the cluster began, the node found no roll at all, and could have founded a second cluster.

**Cause.** That node sees an old key, a missing one and a failing one. It sees the very same in a bucket where the missing key has failed from the start and has just recovered, and there it must go on, since any two keys are enough. No rule over the three keys can tell the two apart.

**Fix.** The evidence lies outside them. A key is created with no vote and a random number, and a copy of that is stored as its mark, such as `begun/members`. Only then may it vote. A reader that misses a key reads its mark, and rebuilds the key from both others if there is one.

The number is needed too. A node that saw no keys long ago would otherwise create a lost one again, empty. Now its number differs from the mark's, and it rebuilds the key. `model/roll-creation.pml` fails without each of these rules.

| Also considered | Against it |
|---|---|
| Require all three keys at the first start | One failing key would stop a new cluster, which it does not today |
| Let a new key vote only once both others know of it | A key that recovers just as another begins to fail would stop all elections |
| Write the mark after the key's first vote | Every node would have to check three marks at each start, and the late creation would stay open |
| A mark beside each key, such as `members.begun` | It fails together with its key, which is better. But bucket policies that name keys already allow `begun/`, and every release already keeps what is there |

**A slow read.** The earlier entry guessed that a read which waits between its two keys could count a vote that a repair has dropped. A reader in `model/roll-repair.pml` confirmed it. A read that took 240 ms or more, and found a version that is new to its node, is now repeated.

**What we got wrong.** Our first version also treated a roll that had lost all three keys as three late creations. Each key's repair then ended the round that had begun it, and in one test the nodes lost their names before a new roll was stored. A key with nothing to rebuild it from is now written at once, as before.

The new random numbers also moved every seeded test to another schedule, which showed an older fault. While two keys answered no reads, a step that took 240 ms waited for ever to read them again, and the controller's lease ran out in 3 of 40 runs of 100 s. After a second, such a step now writes its vote again, on the condition that the key is unchanged. None of the 40 runs fails since.

**What remains.** Keys that an earlier release created have no marks. They rely on the high ballot as before, which every key has once it has taken one change after all three were seen. That rule stays, and also covers the loss of a key together with its mark.

**Cost.** A cluster's first start takes three more reads and six more writes, in three more round trips. A first start needs two of the three marks. A slow read of a changed roll takes two more requests.

**Test.** In `StoredRollTest`, `aNewNodeTellsAVanishedCopyOfANewRollFromOneThatNeverWas` and the five tests after it. Four of them fail without the fix. The other two check that nothing has become less available.
