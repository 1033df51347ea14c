# A node whose disk hung did not stop

**Found by** an independent test of the fixes to the cluster.

**How it showed.** A minute after SIGTERM the node still ran, and was still the controller.

**Cause.** A stop first saves the recent searches for the next start, and waited for that without limit.

**Fix.** It waits 5 s. The next start can ask other nodes for searches.

**Cost.** None.

**Test.** `WarmUpIT.aNodeStopsThoughItsSearchesCannotBeSaved`.
