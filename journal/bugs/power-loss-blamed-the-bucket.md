# A loss of power in a download was blamed on the bucket

**Found by** an independent check of clients' records against the promises.

**How it showed.** For 29 s health called a sound object damaged. The runbook answers that with a restore, which loses writes.

**Cause.** A download takes up the bytes that an earlier process left, which are not synced. Any wrong checksum was then put down to the object.

**Fix.** A download that took up such bytes fails as a fault of the disk, and begins again. Only a whole download can blame the object.

**Cost.** Real damage to that object is named one download later.

**Test.** `LocalFilesTest.stripesThatRottedBetweenProcessesAreDropped`, which had required the wrong blame.
