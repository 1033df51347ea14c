# A half saved bulk was repeated, and undid a delete

**Found by** an independent attempt to break the fixes to writes.

**How it showed.** One index had no primary for 100 s. A versioned bulk with a saved item got a 503 at each try, and the third applied that item again, after a delete. It was never released.

**Cause.** For [the Kafka sink](kafka-recipe-loses-deletes.md) we let any versioned bulk fail as a whole. But a version refuses a repeat only while a later delete is remembered, a minute by default, and `external_gte` refuses none.

**Fix.** A bulk with a saved item fails as a whole only if its versions are `external` and its indices keep deletes for three days, as the recipe does.

**Cost.** A sink that feeds an index with a short `gc_deletes` still ends its task at such a bulk.

**Test.** `RepeatsTest.butNotIfARetryCouldOutlastADeleteOrReplaceTheSameVersion`.
