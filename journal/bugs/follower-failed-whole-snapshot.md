# One paused follower failed the snapshot of all indices

**Found by** an independent test of the fix for [snapshots that lacked writes](follower-snapshot-lacks-writes.md), which caused it.

**How it showed.** While a follower was paused or cut off, the region's nightly snapshot failed, so its own indices were not saved.

**Cause.** A follower that cannot show that it has every write refuses to be pinned, and one refusal failed the whole snapshot.

**Fix.** A snapshot goes on without a follower that it does not name, as it does without a rebuild's target. Its entry then no longer lists that index, and says why. It is shown as `PARTIAL`, and a request that waits gets a 503, so that a script which looks only at the status notices. To keep the old follower and note its age would have made a restore bring back less than a snapshot promises.

**Cost.** A follower is waited for first: 5 s if the link is cut, and up to 45 s if its leader is down. Such a snapshot holds nothing of it.

**Test.** `RegionsIT.aSnapshotSavesTheRegionsOwnIndicesAndSaysThatItLacksAPausedFollower`.
