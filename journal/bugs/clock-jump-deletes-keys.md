# A key that was made under a fast clock deleted valid keys

**Found by** an independent test of the open leads.

**How it showed.** One node's clock was 30 days ahead for some seconds, and a key was made through it. A storefront's key of seven days was then gone from every node, for good.

**Cause.** Making a key drops those that have ended, and it judged that by one reading of the wall clock.

**Fix.** It goes by the slowest that the process's clock has been in the last day, as snapshots and histories do. A clock that is ahead from its start needed [a second clock](one-wrong-clock-deletes.md).

**Cost.** After a clock that was behind, expired keys may make room a day later.

**Test.** `KeyringTest.aKeyThatIsMadeUnderAClockThatHasSteppedAheadEndsNoOther`.
