# The Java clients threw on a missing index's error, and on `_stats`

**Found by** an independent test of the clients.

**How it showed.** Printing the high-level client's exception for a missing index threw a `NullPointerException`. The other client could not read `_stats`.

**Cause.** The error had `index` and no `index_uuid`. The sections of `_stats` lacked figures that the client requires.

**Fix.** Such an error has OpenSearch's `_na_`. The figures that Sluice does not count are sent as 0, and the manual says which are real. Leaving those sections out would have dropped the real ones too.

**Cost.** None.

**Test.** `HighLevelCallsTest.errorsCanBePrinted` and `OfficialClientsIT.javaReadsTheClustersState`.
