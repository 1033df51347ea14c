# A reader could look up a hidden field through `_count`

**Found by** an independent test of the fixes to answers.

**How it showed.** The error of a `terms` lookup spelled out a hidden value in `_count`, `_explain` and `_validate/query`.

**Cause.** Each route had to call the check, and these did not.

**Fix.** `Searches.body` reads and checks the bodies of all of them.

**Cost.** None.

**Test.** `HiddenSourceTest`.
