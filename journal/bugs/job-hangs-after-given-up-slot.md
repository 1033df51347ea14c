# A job never ended once a log slot with its step had been given up

**Found by** an independent test of recent fixes.

**How it showed.** The store lost the slot with a job's last step, the primary died, and an operator used `allocate_stale_primary`. The job then stood still on a green cluster, and went on counting the lost write.

**Cause.** The shard's tally had gone back. The runner dropped each reply as overtaken, and sent steps that had to follow the lost one.

**Fix.** A tally that is lower than one confirmed before the step was sent cannot be an overtaken reply. The job takes the shard's counts, and stops with a failure that names the loss. It does not write the lost part again, since the operator has given that up and the documents may have changed.

**Cost.** None.

**Test.** `GivenUpStepIT`.
