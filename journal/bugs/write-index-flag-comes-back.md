# An alias came back from the other region with `is_write_index: false`

**Found by** a lead from the fix for [an alias for reading](read-alias-fenced-a-stranger.md), which caused it.

**How it showed.** An alias had two indices, of which one was followed, promoted and followed back. That one then said that it took no writes, so the alias refused them once it was the only one.

**Cause.** A follower adds the flag where it would otherwise pass for the write index. That is still right after its promotion, but the old leader copied it as if a user had set it.

**Fix.** A follower does not take that flag alone for an alias that also has indices of its own region, where it says nothing.

**Cost.** If a user sets just that flag in the other region, it crosses only once those indices have left the alias.

**Test.** `MirrorTest.suchAnAliasComesBackFromTheOtherRegionAsItWas`.
