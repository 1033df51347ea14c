# One value that hundreds of subfields showed ended a node

**Found by** an independent test of limits and memory.

**How it showed.** A highlight with a large `no_match_size` on 900 subfields of one text ended two nodes. A get with `stored_fields=*` on 900 subfields of one array ended or froze one.

**Cause.** Both claimed memory by the size of the source, however many fields showed it.

**Fix.** Each fragment is claimed as it is made. A get writes one field at a time into its answer, which is claimed as it grows, and leaves the network thread if its
fields together read much.

**Cost.** None.

**Test.** `HighlightTest`, `GetRequestTest`.
