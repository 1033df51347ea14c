# A split whose target needed over 10 s tried for ever

**Found by** a review of the fix that made the hold grow.

**How it showed.** With a store that took 3 s for each pack, a split kept trying for as long as writes came, and ended only once they had stopped.

**Cause.** The hold stops growing at 10 s, and nothing counted the tries.

**Fix.** After 20 tries at the longest hold the split fails with a 409 that says what to do. Only tries between which changes were copied count, so it still waits out an outage. Opening the target before it shows the last writes would have let it succeed, but searches would then miss those.

**Cost.** Such a split loses its work, where it might have ended in a quiet hour.

**Test.** `ResizeHoldTest`.
