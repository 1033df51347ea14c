# A leader's feature level would have raised its follower's

**Found by** reading, when feature level 4 was added.

**How it showed.** It had not yet. A follower refused a leader at another level, so a pair could not be raised one after the other.

**Cause.** Each object that a node decodes teaches it that its cluster has reached that object's level, also one from the other region. And a follower wrote its seals and pins there in its own format.

**Fix.** The leader's store gives out no object of a higher level. What a follower writes there is in the leader's format.

**Cost.** The follower must be raised first. Otherwise it falls behind until it is, and says why.

**Test.** `LeaderStoreTest`. A follower at level 4 also followed and fenced a leader that ran release 0.6.0, whose bucket stayed in format 6.
