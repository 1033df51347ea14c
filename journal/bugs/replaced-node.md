# A replaced node woke and served beside its twin

**Found by** an independent test of the core.

**How it showed.** Both processes were ready, and the old one lacked 20 of 20 writes whose `refresh=true` had returned.

**Cause.** Finding its name taken ended a node only while it was starting. Heads list copies by name, so the old process kept getting proofs while refreshes waited for the new one.

**Fix.** The process now exits. That takes 6 s and needs the coordinator, so it is not the whole fix. A node that no controller calls reads the roll in the bucket, which names the process behind each name. Its copies serve plain searches only while it has heard, within the 4 s for which the coordinator keeps a name, that the name is still its own.

**Cost.** A woken node's copies refuse until it has been probed twice or has read the roll. A twin that never paused needed [one more step](twin-missed-a-refresh.md).

**Test.** `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins`.
