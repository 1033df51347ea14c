# `_delete_by_query` answers 409 after it has deleted documents

**Found by** an independent test of the clients.

**How it showed.** One of 100 matches had been written since the last refresh. The answer was a 409, and the other 99 were gone.

**Cause.** Two promises conflict. OpenSearch answers 409 here, and its clients act on that status. But a 4xx is promised to change nothing. Other 4xx statuses of a later page left the same way.

**Fix.** **Not fixed for the 409: this is a promise that could not be kept.** Conflicts show only as documents are deleted, across shards with no common transaction, so earlier pages cannot be held back or undone. The status stays, the body says how many were deleted, and the manual names the exception. Every other failure after the first deletion is now a 503, with its own status under `failures`.

**Cost.** None.

**Test.** `ChangingIndicesIT.deleteByQueryAnswersNo4xxOnceItHasDeleted`.
