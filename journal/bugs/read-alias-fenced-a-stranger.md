# A forced promotion fenced an index that only shared an alias for reading

**Found by** an independent attempt to break the second fixes to regions.

**How it showed.** An alias spanned a followed index and a local one, and had no write index. Once the old region took the first out of it, the local one was fenced. It was never released.

**Cause.** Alone behind the alias, the follower passed for its write index. So the alias's last member in the old region passed for its heir.

**Fix.** A follower's alias says that it takes no writes whenever the leader's has no write index and a member that is not followed.

**Cost.** Such an alias shows `is_write_index: false` at the follower.

**Test.** `MirrorTest.norIsOneThatOnlySharesAnAliasForReading`.
