# A retry that was held up for ten minutes could apply twice

**Found by** reading: it was a stated assumption, and was not shown on real processes.

**How it showed.** A primary forgets a sender after ten minutes. A copy of a batch that a proxy or a buffer held for longer then looked new.

**Cause.** Nothing bounded the age of a call.

**Fix.** Each call to primaries carries its time of sending by the receiver's wall clock, and one that is off by two minutes does nothing. The reply gives the receiver's time, so a sender with a wrong clock needs one more attempt. Keeping every sender for ever was rejected, since each restart adds one to every manifest. What remains is a receiver whose clock is set back by the very time for which the call was held.

**Cost.** Eight bytes and two clock readings for each call.

**Test.** `WriteRouterTest.aCallThatWasHeldUpForMinutesIsNotAppliedButAWrongClockIsNoObstacle`.
