# Forty sellers and a blocklist ended a node

**Found by** an independent test of searches.

**How it showed.** A filter of 40 sellers without 900 phrases, on 440,000 listings, ended a node with a heap of 512 MB. With `cache.notes` off it was answered.

**Cause.** Each term of a choice that leads gets a lead of its own, and each lead opens all the other clauses for itself. So 36,000 phrases were open at once. Short phrases claim no memory, since the limit on clauses was taken to bound them.

**Fix.** `Leads` has a budget of 2,048 lists of postings for such further copies in a segment. A choice that would pass it stays whole, and is sifted or combined as bits. A pattern or a set of points counts as its set of matches.

**Cost.** A choice with many members beside many other clauses no longer reads notes. One that still does first counts the other clauses, for each segment.

**Test.** `ManyLeadsTest`.
