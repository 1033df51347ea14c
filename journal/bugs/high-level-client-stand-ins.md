# The high-level Java client's multi-gets found nothing, and its creates were refused

**Found by** an independent test of the clients.

**How it showed.** Each entry of a multi-get was a version conflict inside a 200, each create was a 400, and so were snapshots and restores. A second test found that each `docAsUpsert` was one too, since the client repeats that option in the URL.

**Cause.** That client writes numbers for "not set": version -3, version -4 on a create, sequence number -2 and term 0. They were taken as conditions. It also writes out every default of a snapshot. No test made these calls.

**Fix.** Those numbers mean no condition, and those defaults are accepted. A test now makes every call of that client that has a documented endpoint.

**Cost.** None.

**Test.** `HighLevelCallsTest`, which `ApplicationsIT` runs.
