# A restore by the high-level client left out a snapshot's closed indices

**Found by** an independent test of the fix for that client.

**How it showed.** The restore answered 200, and the closed indices were missing.

**Cause.** The first fix honored `expand_wildcards` in a snapshot's body. That client always sends `open`.

**Fix.** The option is accepted and changes nothing: a backup and a restore take closed indices too.

**Cost.** None.

**Test.** `HighLevelCallsTest.takesAndRestoresASnapshot`.
