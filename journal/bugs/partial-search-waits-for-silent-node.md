# A search that allowed partial results waited 30 s and then gave no part

**Found by** an independent test of the clients.

**How it showed.** The node with a shard's only copy was paused. The shard failed over within seconds, but the search ended in a 503 that blamed a healthy copy.

**Cause.** A silent node got one backup call. If that found no copy, the search waited until its deadline, when its other parts were too old.

**Fix.** The backup is tried again every second, so any search finds the successor. One that allows partial results gives up on the node after 3 s.

**Cost.** A partial search no longer outwaits a pause of over 3 s.

**Test.** `FanOutTest`: `aPartialSearchGivesUpOnASilentNodeWhileItsOtherPartsAreFresh`, `aSearchThatWaitsForASilentNodeFindsACopyThatComesLater`.
