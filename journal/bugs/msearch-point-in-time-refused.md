# The high-level Java client's `_msearch` in a point in time was refused

**Found by** an independent test of the clients.

**How it showed.** Each such search got a 400, `[indices] cannot be used with point in time`.

**Cause.** That client sends `"index": []`, which counted as naming an index.

**Fix.** An empty `index`, `routing` or `preference` counts as none.

**Cost.** None.

**Test.** `FixedViewTest.anEmptyListOfIndicesNamesNoneBesideAPointInTime`.
