# Tasks still quoted a value that a script had put in an odd place

**Found by** a review of [the first fix](errors-quote-stored-values.md), by reading.

**How it showed.** A job with the script `ctx[ctx._source.card] = 1` kept the card's number in its task for seven days. So did a reindex whose script made that value the routing key against a routed alias, or the name of an index under `require_alias`.

**Cause.** `StoredValues` had a list of the quotations to cut, so every reason that it did not know passed whole.

**Fix.** It now has a list of the reasons that are safe. Any other ends at its first bracket, quotation mark or colon, so a new error is safe without being listed. The same goes for the unexpected failure of a job that is given up.

A script can still make a value into an id, a version or the name of a field. Those are no longer values, and [outlive an erasure](../erasure.md) in the index too.

**Cost.** Some reasons in tasks are shorter. Their type stays, and the same request for that one document gives the whole.

**Test.** `StoredValuesTest.aReasonThatIsNotKnownToBeSafeEndsWhereItFirstQuotes` and `AccessIT.noTaskKeepsAValueThatItsScriptHasPutElsewhere`.
