# A woken or cut-off node read by an old alias

**Found by** an independent test of the bucket.

**How it showed.** A node that woke from a pause answered searches and gets from the old index, 15 s after the swap was acknowledged. A cut-off one could do so for 10 s, also for a closed index or an old filter.

**Cause.** A node believed that it heard of every change until a layout said that it was absent, and an absent node gets no layout.

**Fix.** `Standing` derives one state from what the node last heard. It relies on being told for 1.5 s from its last answer that a controller in office confirmed. A probe's arrival would not do, since a woken node finds old ones in its buffer. Without that lease it uses a read of the catalog for 1.5 s, and none at all once it is counted out. A change that an absent node did not confirm waits out the lease before it is acknowledged, since a refused connection makes a node absent at once. Writes are [decided by the primary](writes-after-a-close.md).

**Cost.** While a node is absent, changes other than a plain creation take 1.5 s. With no controller each busy node reads the catalog every 1.5 s, and if the store is down as well it refuses after 1.5 s, not 10 s, unless the search gives `max_staleness`. Each request reads the clocks a few times more.

**Test.** A closed index and a new alias filter were later tried on a woken node too, and it answered by both. `MembersIT.aNodeThatWakesUsesNoAliasThatWasSwappedMeanwhile`.
