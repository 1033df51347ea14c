# A 404 or 412 that a request cannot have ended the process

**Found by** an independent test of the bucket and the disks.

**How it showed.** `NoSuchKey` for a PUT or a delete, or a 412 for a GET, halted the JVM.

**Cause.** Those two were outcomes for every request, and no caller expected them there.

**Fix.** Each verb says which outcomes it can have. Any other answer is a failed try, which is repeated and shown in health. A conditional write treats a 404 as it does a 412, by reading the key back, since S3 gives one for `If-Match` on an absent key.

**Cost.** None.

**Test.** `OddAnswersTest`.
