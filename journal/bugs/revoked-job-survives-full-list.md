# A revoked key's job went on if the list of keys was full

**Found by** an independent test of keys and the audit log.

**How it showed.** The replacement was made at once, the revoked key made way for it, and the job's runner never saw the revocation.

**Cause.** A missing key passed for one that stands, since kept and expired keys also left the list.

**Fix.** A key whose jobs go on stays listed, and counts toward the limit. So a missing key was revoked, and its job is cancelled. A job that began below feature level 4 and has changed runners is left alone, since 0.6.0 may have dropped its kept key.

**Cost.** Making a key reads the records of unfinished jobs.

**Test.** `JobServiceTest.aJobIsCancelledIfItsKeyHasLeftTheList` and `KeyringTest.aKeyStaysListedWhileItsJobsGoOn`.
