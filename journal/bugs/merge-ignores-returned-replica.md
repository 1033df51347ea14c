# A large merge went ahead without a replica that had restarted

**Found by** an independent test of merge waves.

**How it showed.** A lone replica restarted while a merge was pending, and was serving and fetching again within seconds. A minute later the merge went ahead, and the replica refused searches.

**Cause.** With no replica listed, the primary read the object back, and then judged by the reports from before that read. By reading we found two more. Beside a ready replica, one that was away for 2 s was not waited for at all. And a minute of outage made every replica that was still fetching count as stuck.

**Fix.** `MergeWait` now asks for the read, and is asked again after it. See [waiting for replicas](../waiting-for-replicas.md).

**Cost.** After a replica's node is lost, a merge of over 64 MB waits for up to a minute.

**Tests.** `MergeWaitTest`, and `StuckWorkTest.aLargeMergeWaitsForAReplicaThatRestarts`.
