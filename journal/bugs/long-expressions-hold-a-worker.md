# A bulk of long expressions got no answer

**Found by** an independent test of scripts, as a lead.

**How it showed.** A bulk of 100 updates, each with an `expression` of 64 KB, had no answer after 20 s.

**Cause.** Putting a formula into Painless copied all the text so far at each operator. The limit on a script's length was checked only at the end.

**Fix.** A chain of operators is appended to, and refused as soon as it is too long. Such a bulk is answered in 0.4 s.

**Cost.** None.

**Test.** `LongExpressionTest`.
