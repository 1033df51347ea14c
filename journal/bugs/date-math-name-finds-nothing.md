# A search of an index name with date math found nothing

**Found by** an independent test of the clients.

**How it showed.** `<logs-{now/d}>` got a 404. With a wildcard or `ignore_unavailable` it got a 200 with no hits.

**Cause.** Sluice has no such names, took this for an ordinary one, and no page said so.

**Fix.** A search gets a 400 that names the cause, and the list of differences has it.

**Cost.** None.

**Test.** `IndexExpressionTest.dateMathIsRefusedAndNotTakenForAMissingIndex`.
