# The second try at a rebuild was not followed

**Found by** an independent test of regions.

**How it showed.** A rebuild was cancelled and started again under the same name. At its switch the follower's alias vanished, and no later write arrived.

**Cause.** The follower kept the first, half-filled target as it keeps any deleted index, so the name was taken.

**Fix.** A target that is deleted before its switch is deleted at the follower too.

**Cost.** None.

**Test.** `MirrorTest.aCancelledRebuildMakesWayForItsSecondTry`.
