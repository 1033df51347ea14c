# `sluice check` took a documented answer for a broken promise

**Found by** a developer.

**How it showed.** The check did not accept a 500 `node_closed_exception` to a request that starts a job.

**Cause.** A stopping node gives that answer to what is not safe to repeat, but the check knew that type only as a 503.

**Fix.** It accepts the 500 for `_reindex` and `_update_by_query`, and for no other request.

**Cost.** None.

**Test.** `JudgeTest.aStoppingNodeAnswers500OnlyToWhatIsUnsafeToRepeat`.
