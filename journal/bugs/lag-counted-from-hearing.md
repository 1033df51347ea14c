# Reported lag was too low for a replica that heard late

**Found by** an independent measurement of 0.2.0: with a slow link, one sample of 59 said 1.6 s where a marker write took 3.6 s.

**Cause.** We did not repeat that sample, and a marker's time also includes the wait for a refresh. But the code had a hole that fits it. A copy counts its lag from when it hears of a checkpoint.
If hints are late or lost, that is seconds after the publication, and the lag reads too low until the copy's proof is 5 s old.

**Fix.** A primary's status has the ages of its last 16 checkpoints. `_cat/segment_replication`, `status` and the status page show at least the age of the first that the replica lacks.
No two machines' clocks are compared. A node's own metric still knows only what that node has heard, as the manual says.

**Cost.** About 40 bytes for each primary in an answer to `_cat` or health. The controller's probes leave them out.

**Test.** `ClusterHealthTest.lagCountsFromThePublicationThoughTheReplicaHasNotHeardOfIt`.
