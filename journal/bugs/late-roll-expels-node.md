# A dead cluster's late write made the restoring node exit

**Found by** an independent test of the core.

**How it showed.** A controller's write of the roll landed after all its nodes had died, during the next cluster's start. That node exited, and blamed a cluster that did not exist.

**Cause.** One undoing of its mark counted as proof of a running cluster.

**Fix.** It marks the roll again each time, and exits only after three undoings. A mark that stays for 8 s frees the bucket, as before.

**Cost.** A late write makes such a start up to 8 s longer.

**Test.** A node now joins whichever cluster runs on its bucket. `SecondClusterIT` and `ElectionTest.nodesWithNewNamesTakeOverTheBucketOfAClusterThatHasGone` cover what is left.
