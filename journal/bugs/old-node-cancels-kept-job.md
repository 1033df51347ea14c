# Beside release 0.6.0, a job that was kept with `keep_jobs` was cancelled

**Found by** an independent test of the fixes to access, before their release.

**How it showed.** A node of 0.6.0 dropped the ended key for room. The rebuild was then cancelled, and its target deleted.

**Cause.** A runner took a missing key for a revoked one. That holds only once every node keeps the keys that have jobs.

**Fix.** It does so only from feature level 4.

**Cost.** Below that level a job goes on, as in 0.6.0, if an old node drops its revoked key before the runner has seen that.

**Test.** `JobServiceTest.belowLevel4AMissingKeyCancelsNoJob`.
