# A write that a failover left in doubt was missing from the history's counts

**Found by** a reading of the manual, which admitted it.

**How it showed.** The store held up the log, a refresh published a write that had no slot yet, and the node was killed. The index then had three writes, and `_history` counted two.

**Cause.** A checkpoint may be published before its records' slots are stored, and a history is made from the slots.

**Fix.** A shard with a history publishes a checkpoint only once its records are in the log, as it already did before a planned move. The successor could have counted the missing sequence numbers at no cost, but it knows neither their kinds nor their times.

**Cost.** Under steady writes, a refresh of such a shard waits for the next slot: up to 100 ms and a PUT. It publishes nothing while its log is stuck. Indices without a history are as before.

**Test.** `HistoryFaultsTest.everyWriteThatOutlastsACrashIsCounted`.
