# A rebuild stopped for good, and said "following"

**Found by** an independent fault run with changing routing keys.

**How it showed.** With one refused document and a burst of writes, the target stopped growing. Nothing was logged, and every switch got a 409.

**Cause.** The retry of a refused document is sent as of the newest write. The feed then went on with its scan of an older checkpoint, which the target rightly refused, and the feed sent that run again for ever. It dropped outdated scans before the retry, not after.

**Fix.** The read itself drops an outdated scan. Also, a feed that has failed for 10 s logs why and tells the task, as does the runner for a primary that is silent for 15 s.

**Cost.** The feed's reason is a new reply between nodes, so at feature level 1 it is only in the log.

**Test.** `ChangeScanTest.noRunIsOlderThanARetryThatWasSentBeforeIt`, `SetbackTest` and `FeedWatchTest`.
