# A write that 0.1.0 left unpublished is replayed by the newest mapping

**No fix exists.** The runbook's refresh before the upgrade avoids it.

**Found by** a reading of the manual, which admitted it.

**How it shows.** Release 0.1.0 took a document while a field was unmapped, took a mapping for that field, and was killed. After the upgrade a search of the field finds the document, which it would not have before. Its source is whole.

**Cause.** That release's log record names the mapping's version, but its catalog held only the newest mapping and was replaced in place. The one that accepted the write is nowhere in the bucket, nor on a disk. 0.1.0 itself replays by the newest.

We ran two histories on 0.1.0: `title` mapped before the write and `colour` after it, and the other way round. They need opposite answers, and their catalogs and log
records differ only in random ids and times. The catalog sorts its fields, so their order says nothing.

We also suspected that a passing fault, such as lack of memory, makes the replay keep such a document with no fields. By the code it cannot: a replay's claim on memory is never refused, and a failed
writer throws an `IOException`, which ends the replay. Only a refusal that would repeat is caught.

Refusing such a replay would turn a difference in indexing into an index that cannot open. Guessing the old mapping from the fields of published segments cannot tell a new field from one that no document had yet.

**Test.** It is an upgrade step in the changelog. `known-issues/old-write-newest-mapping.py` shows it. That case was deleted for a time, with no fix. `KeptBucketIT.keepsAnUnpublishedWriteThatTheNewestMappingRefuses` shows that the write is kept.
