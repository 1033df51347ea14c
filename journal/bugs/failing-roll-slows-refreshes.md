# While the roll failed, a restarted node made refreshes take 10 s

**Found by** an independent test of [the fix for a failing roll](failing-roll-stops-searches.md).

**How it showed.** The store failed every request for `members`, and a replica's node was restarted. Each refresh of a shard with a copy there took 10 s, until the key worked.

**Cause.** A new process confirms no refresh until the roll has named it for 4 s, since [its predecessor may still serve](twin-missed-a-refresh.md).

**Fix.** The roll has [three keys](roll-has-one-key.md). Ending the wait after a fixed time was considered, and is unsafe: without the roll, [a second controller](failing-roll-two-controllers.md) can back the predecessor for as long as a partition lasts.

**Test.** `SuccessionTest.oneFailingKeyStopsNoElectionNoRestartAndNoSearch`.
