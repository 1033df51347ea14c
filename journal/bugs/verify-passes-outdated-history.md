# `verify` passed over an outdated list of a history

**Found by** an independent test of the operator's tools.

**How it showed.** With a list from an earlier term in the bucket, `verify` reported no damage.

**Cause.** It took every list that had missed a term for that of a history which was turned off.

**Fix.** It reports the list if the index still has a retention.

**Cost.** Two reads for each such list.

**Test.** `BucketCheckTest.findsAnOutdatedListOfAHistoryThatIsStillKept`.
