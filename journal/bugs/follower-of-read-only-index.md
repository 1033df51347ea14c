# A follower of a read-only index could not be deleted, and `_history` hung

**Found by** an independent test of regions.

**How it showed.** The follower had its leader's block, which forbids deletion and cannot be lifted there. `_history` and `_rewind` waited for a history that no importer keeps.

**Cause.** Both went by settings that a follower only copies.

**Fix.** A block does not protect an index that cannot lift it. A follower says that only its leader keeps a history.

**Cost.** None.

**Test.** `RegionsIT.aFollowersCloneWaitsForWritesThatTheLeaderHasNotPublished`.
