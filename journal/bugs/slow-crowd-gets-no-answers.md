# A crowd of slow searches all timed out together

**Found by** an independent test of limits under load. A release's check had seen it too, when 399 of a flood's 400 searches timed out.

**How it showed.** Twenty searches of 8 s came at once to a node of two processors. All got a 503 after 30 s, though it had the time for six or seven.

**Cause.** The search that had done least always went first, so all that had a seat advanced together. Only a search without a seat could be refused, and only by when it would start. Its own `timeout` never reached the node that ran it.

**Fix.** The oldest end first, and one that cannot end in its time gets a 429. [The design](../slow-crowds.md) has the rest.

**Cost.** One search in eight has the first keys of its body hashed, and every search while a slow one runs. From feature level 4 a call carries one more number. Below it, a call from another node is taken to have 30 s.

**Test.** `SlowCrowdTest`. The case that showed it now has 6 answers, and 14 refusals within 10 s.
