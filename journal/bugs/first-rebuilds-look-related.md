# A bulk took an unrelated index for the rebuild of its own

**Found by** a review of the code.

**How it showed.** In a unit test, an item got a 409 when its alias moved to an index that had been rebuilt from some other.

**Cause.** `MergedShares` went by the first sequence number, which all first rebuilds share.

**Fix.** It goes by the lineage. An index that was rebuilt and switched at feature level 1 has none, and there the needless 409 stays, as the safer mistake.

**Cost.** None.

**Test.** `MergedSharesTest`.
