# A replaced process answered without a refreshed write

**Found by** the work on [replaced nodes](replaced-node.md), and then shown on real processes.

**How it showed.** A node's address was pointed at a new process with its name, while the old one ran on. A write with `refresh=true` returned, and the old process counted without it.

**Cause.** The writer asks each name whether it has the checkpoint, and the new process said yes. The old one serves for up to 4 s on its last word that the name is its own.

**Fix.** A process that starts under a name on the roll confirms no refresh until the roll has named it for 4 s. One whose name the roll has dropped refuses, so a free name needs no wait. Sparing a restart on the same disk and address was rejected: a volume and a host name can both be moved while the old machine runs.

**Cost.** After any restart, refreshes of the node's shards wait until 4 to 5 s after it has joined (4.7 s measured), and at most the 10 s for which a silent copy holds them. Other writes and searches do not wait. A starting node reads the roll once, or every second until it is named.

**Test.** `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins` and `NodeStandingTest.aRefreshWaitsWhileACopyMayHaveATwin`.
