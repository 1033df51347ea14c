# A wildcard found each document twice during a rebuild

**Found by** the rebuild's authors, who left a warning in the manual.

**How it showed.** `/items-*/_search` and `/_search` counted the source and whatever the target had so far.

**Cause.** The target is an open index, so that it can be tried out.

**Fix.** A search passes over a target whose source it reads too, unless it names the target or one of its aliases. Refreshes and the operator's requests still reach both.

**Cost.** None while no rebuild runs.

**Test.** `IndexExpressionTest.aWildcardFindsARebuildsDocumentsOnce` and `DuringRebuildIT`.
