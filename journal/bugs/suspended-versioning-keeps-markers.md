# A bucket with versioning suspended kept a marker for every deleted object

**Found by** an independent review of the code, and then on MinIO.

**How it showed.** 30 s of writes left 347 delete markers.

**Cause.** There, a delete leaves a marker of the version `null`, and no key is used again.

**Fix.** A delete asks for its results, and removes the markers that those report. Naming the version `null` in every delete would have needed a new permission on all buckets. That [brought back](versioned-objects-came-back.md) objects that were written while versioning was on.

**Cost.** Twice the deletes on such a bucket, which also needs `s3:DeleteObjectVersion`. Markers that earlier releases left stay.

**Test.** `MinioLeftoversIT.aDeleteLeavesNoMarkerWhereVersioningIsSuspended`.
