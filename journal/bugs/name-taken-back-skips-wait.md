# A process that got its name back did not wait out its twin

**Found by** an independent test of the core.

**How it showed.** A node hung and was replaced under its name. It woke while the coordinator restarted, and registered first. For up to 2 s the replacement answered searches without writes whose refresh had returned.

**Cause.** A process [waited for its predecessor](twin-missed-a-refresh.md) only once, at its start.

**Fix.** The controller tells a process that it has displaced another, before it gives it a layout. That starts the wait again (`Predecessors`). A new controller may never have heard the other, so a process that is probed after reading that it was replaced waits too.

**Cost.** One more flag in a probe. Refreshes of that node's shards wait up to 5 s, as after a restart.

**Test.** `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins` and `ElectionFaultsTest`.
