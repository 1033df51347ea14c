# In an outage, searches could be refused before their proofs ended

**Found by** `SearchIT`, once, on a loaded machine. The cause was found by reading, and was not reproduced.

**How it showed.** With the store paused, searches were never refused for being behind their primary. They were told that the catalog could not be read.

**Cause.** A controller vouched for 12 s after a read of the roll, which was meant to outlast the copies' 10 s. But that read can be 4 s old when the outage begins, and a proof can be new.

**Fix.** The lease is the sum of the two, 14 s.

**Cost.** A successor that hears fewer than half the nodes waits 2 s longer. Reading the roll twice as often would avoid that, at a cost in an idle cluster's requests.

**Test.** `SearchIT.aStoreOutageStopsSearchesUnlessTheyAskForAnOlderView`, unchanged.
