# A deletion took documents that its alias did not show

**Found by** an independent test of the fixes to jobs.

**How it showed.** An alias's filter was a script that read a hidden field. A deletion through it took more than a count found.

**Cause.** [An earlier fix](job-query-misses-hidden-field.md) showed hidden fields to a job's query, and to the alias's filter with it.

**Fix.** The filter is compiled as for a plain search.

**Cost.** None.

**Test.** `MatchChooserTest`.
