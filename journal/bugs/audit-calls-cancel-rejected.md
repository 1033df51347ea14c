# A cancellation that took effect was logged as `rejected`

**Found by** an independent test of keys and the audit log.

**How it showed.** It had answered 408, since the job had not ended in time.

**Cause.** Every 4xx passed for a request that changed nothing.

**Fix.** A change that was stored, or a job that was begun, makes a request `failed` whatever its status. So does a 408 or 499 once it has begun.

**Cost.** None.

**Test.** `AccessIT.Audit.aChangeIsListedWholeWithItsRealOutcome`.
