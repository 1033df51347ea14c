# A test of a resumed update failed now and then

**Found by** a full run of the tests on a busy machine.

**How it showed.** `JobAtSwitchesTest.anUpdateThatLosesItsRunnerBeforeItsListIsStoredKeepsToItsChoice` counted 10 conflicts for 12.

**Cause.** A race in the test, and not the loss that was first suspected. It let the job take steps until the request was answered. If the request's thread was starved, the job rightly updated two documents before the test changed them. A delay of 300 ms before the answer gave the same count.

**Fix.** `JobAtSwitches` waits for the task's name before it lets any job store its list. The test asserts what it did before, and all cases pass with that delay.
