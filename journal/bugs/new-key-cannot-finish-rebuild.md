# After a rotation of keys, nobody in the team could follow its rebuild

**Found by** an independent test of keys and the audit log.

**How it showed.** `sluice rebuild --switch` with the new key got the old key's task, and then a 404 for it.

**Cause.** A repeat gives any sender the running task, but a task was shown only to its first.

**Fix.** A key takes over the jobs that were kept for a key that was no stronger. Whoever has `all` for both names of a rebuild or rewind may use its id, since it could already switch it or delete its target. Neither needs anything stored.

**Cost.** None.

**Test.** `AccessIT.Keys.aKeyTakesOverTheJobsOfTheOneThatItReplaces`.
