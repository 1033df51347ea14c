# A process that got its name back did not wait for a twin that was absent

**Found by** an independent test of [the earlier fix](name-taken-back-skips-wait.md).

**How it showed.** A hung node was replaced, the replacement was cut off, the controller died, and the first process woke. For about 1 s the replacement answered without refreshed writes.

**Cause.** The new controller had never heard the replacement. The first process had a layout, so it did not look new, and it read in the roll that its name was absent, not taken.

**Fix.** A process at another address than the layout's has displaced one.

**Cost.** None beyond that wait.

**Test.** `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins` and `ElectionFaultsTest`.
