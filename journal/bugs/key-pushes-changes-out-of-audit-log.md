# Any key could push others' changes out of the audit log

**Found by** an independent test of keys and the audit log.

**How it showed.** After 150 large bulks, an admin's deletion was in none of the eight files.

**Cause.** Rotation dropped the oldest file, whoever had filled the others.

**Fix.** The oldest file keeps a fair share for each sender, and so does the buffer. See [the audit log](../audit-log.md).

**Cost.** Each rotation reads the two oldest files twice, on the log's own thread.

**Test.** `AuditFileTest.aTeamPushesOutOnlyItsOwnLinesHoweverManyKeysItMakes`.
