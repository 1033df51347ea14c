# A boolean's sort value was refused as text

**Found by.** A lead from an independent test of the clients.

**How it showed.** `search_after: ["0"]` on a boolean was a 400, and works in OpenSearch.

**Cause.** Text was read only as `true` or `false`.

**Fix.** Digits are read as the sort value. The same lead said that milliseconds in quotes are read as seconds on an `epoch_second` date. OpenSearch
does that too, and a text may mean either, so it stays.

**Cost.** None.

**Test.** `AnswerShapeTest.aBooleansSortValueMayComeBackAsText`, which fails without the fix.
