# At feature level 2, a resumed reindex forgot `require_alias`

**Found by** an independent test of the open leads.

**How it showed.** A reindex whose script chose the index was resumed after its node was killed. It then overwrote the documents of a plain index, which its first run would have refused.

**Cause.** The flag is a tagged field of the stored order, and format 5 leaves those out. Without a script the destination is checked at the start and then followed by its uuid, so only a script is affected.

**Fix.** Below level 3, `require_alias` beside a script gets a 400 that says to raise the level. We looked for room in the order's old fields, but at that level a node of 0.5.0 may resume the job, and it would ignore the flag wherever it was. The other tagged fields of a job are critical, or only a check of the runner's own steps.

**Cost.** Such a reindex waits until the upgrade is finished.

**Test.** `JobOptionsTest.requireAliasIsRefusedWhereAResumedScriptWouldForgetIt`.
