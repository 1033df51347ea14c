# A process that had lost its name could confirm a refresh

**Found by** reading, and then shown in `names.pml` and the simulator. Both had checked only the process that the roll names. But a writer with an old layout calls the old address, and that process trusts its name for 4 s more. It confirmed the refresh, while its successor served a copy without the write.

**Fix.** A process serves nothing while its name is contested. That alone is not enough, as the model shows: after the contest it would serve on a proof from before the other's last confirmation, for up to 10 s. So a proof counts only if it was read after the contest, and the follower reads its heads again at that moment.

**Cost.** A machine that replaces another under the same name serves 4 s later.

**Test.** `MembershipPromises` in every simulated election, `NamedCopiesTest`, and two variants of `names.pml`.
