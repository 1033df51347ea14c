# One key that got 503 SlowDown stopped every other index

**Found by** an independent test of the core under store faults.

**How it showed.** With one owner record throttled, another index's writes hung for 30 s and its copies refused searches. With listings throttled, no
failover ended. The same keys failing with a 500 held up only themselves.

**Cause.** A node's requests take turns while the store refuses many, and a refused one keeps its place. So it took every turn, and nothing got through
to narrow the gap. A 503 also never counted towards giving a request up.

**Fix.** After six refusals in a row a request moves to a line apart, where all go round in turn and pause as after any failure. Its refusals no longer
stretch the log or hold back merges. After 6 s of nothing but refusals it can be given up like any other. Sending every refused request to the back
was ruled out, since keeping its place is what makes [a takeover under a low cap](../retries-under-a-low-cap.md) quick.

**Cost.** A store that refuses everything gets up to 8 more requests a second from each node.

**Test.** `ThrottledKeyTest`.
