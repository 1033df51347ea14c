# An expelled node took its name back while it stopped

**Found by** a lead from an independent test of the roll.

**How it showed.** A replaced process takes seconds to stop. If its successor left meanwhile, it registered again, and could be elected.

**Cause.** Expulsion did not end the loop that keeps a node registered.

**Fix.** It does.

**Cost.** None.

**Test.** `ElectionTest.aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins`.
