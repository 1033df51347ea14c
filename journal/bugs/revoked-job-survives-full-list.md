# A revoked key's job went on if the list of keys was full

**Found by** an independent test of keys and the audit log.

**How it showed.** The replacement was made at once, the revoked key made way for it, and the job's runner never saw the revocation.

**Cause.** A missing key passed for one that stands, since kept and expired keys also left the list.

**Fix.** A key whose jobs go on stays listed, and counts toward the limit. A revoked one stays beyond the limit until its jobs have ended. A key can still be missing, if its job was stored just after it made way, and that job is cancelled too. Only one that began below feature level 4 and has changed runners is then left alone, since 0.6.0 may have dropped its kept key.

**Cost.** Making a key reads the records of unfinished jobs.

**Test.** `JobServiceTest.aJobIsCancelledIfItsKeyHasLeftTheList` and `KeyringTest.aKeyStaysListedWhileItsJobsGoOn`.
