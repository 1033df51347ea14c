# A new node upgraded the bucket beside running old ones

**Found by** an independent test of the bucket.

**How it showed.** A node of the new release was started too early, and waited for a coordinator that came back on an empty disk. It rewrote the catalog, and within 35 s both old nodes refused every search.

**Cause.** `FormatGate` took one list without old nodes as proof that none ran. A coordinator that has just started lists nobody.

**Fix.** The list must be free of old nodes, and the coordinator must answer, for 15 s on end. That is the time for which the controller distrusts the same list. An old node that is paused or cut off from the coordinator for longer is still not seen. It then refuses the catalog, so it costs no data, and [takes no part in the election](old-node-takes-election.md).

**Cost.** The first start on a bucket of an earlier release takes 15 s longer.

**Test.** `FormatGateTest` and `EarlyFormatGateTest`.
