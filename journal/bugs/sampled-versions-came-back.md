# Under suspended versioning, a delete could still bring an old version back

**Found by** a review that compared the code with S3's documentation.

**How it showed.** A batch with a few objects from when versioning was on left them readable.

**Cause.** [The earlier fix](versioned-objects-came-back.md) removed every marker, and then looked at one key in the batch to see whether that had been a mistake.

**Fix.** A delete lists the versions around its keys first, and removes only the markers that hide nothing. Leaving all markers to a lifecycle rule is simpler, but a bucket without that rule would gain ten a second for each writer.

**Cost.** Such a bucket needs `s3:ListBucketVersions`. A listing takes the place of the sample, and a batch whose keys lie far apart needs several. Other buckets pay nothing.

**Test.** `MinioLeftoversIT.onlyTheMarkersOverOldVersionsStayInAMixedBatch`.
