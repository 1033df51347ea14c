# A roll that was read long ago made healthy nodes refuse

**Found by** an independent test of membership.

**How it showed.** Nodes had started on a roll with a beat. When a later controller was paused, all failed `/_ready` and refused local searches for about 0.1 s.

**Cause.** A node kept its last reading for ever, and took any beat of another epoch for news.

**Fix.** A reading no longer counts once a controller that holds the roll has called.

**Cost.** None.

**Test.** `SubordinateTest.aRollThatWasReadBeforeAControllerCalledIsNoNews`.
