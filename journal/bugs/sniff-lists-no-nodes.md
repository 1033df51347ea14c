# A starting node listed no nodes

**Found by** an independent test of the clients.

**How it showed.** `GET /_nodes/_all/http` gave 200 and an empty list, which ended a sniffing JavaScript client for good.

**Cause.** It listed an empty layout.

**Fix.** A node that knows of no live node answers 503 for `_nodes` and its statistics. So does one that has not joined when it is asked to list or close scrolls and points in time.

**Cost.** None.

**Test.** `MembersIT.withNoControllerHealthIsRedAndTheWorkGoesOn`.
