# A `_delete_by_query` that failed midway had no `error`

**Found by** a review of open leads against the promise that every error has one.

**How it showed.** Its alias moved after 3,000 deletions. The 503 had only counts and `failures`, and with `filter_path=deleted` nothing said why it had failed.

**Cause.** It had OpenSearch's body, whatever its status.

**Fix.** Any failure but the 409 has `error` and `status` too, from its worst cause. The 409 stays as it was, since clients read its body as counts.

**Cost.** `filter_path` no longer shortens such an answer.

**Test.** `JobAnswersTest.anyStatusButAConflictsHasAnErrorBesideTheCounts`.
