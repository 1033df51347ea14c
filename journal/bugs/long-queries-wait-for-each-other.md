# Jobs with long queries waited for each other's memory

**Found by** the test suite.

**How it showed.** Six updates by query, each with a list of 65,000 terms over 24 indices, went to a node with a heap of 256 MB. One had no answer after 90 s. Run alone, that case stalled in two runs of four. We did not try it on older builds.

**Cause.** A job's questions keep their memory while they are sent again and again. The primaries, on the same node, refused them for want of that very memory. Each batch of questions ended only with its 30 s, and the next then did the same.

**Fix.** A question of over 64 KB ends with its 429 after twelve refusals, which take about a second. The case then passed in eight runs of eight.

**Cost.** A job with such a query gets a 429 after a second, and no longer waits, also if its shard cannot publish. Nothing has been written by then.

**Test.** `DeliveryTest.aLongQueryForMatchesOutlastsSomeRefusalsAndThenLetsGoOfItsMemory`, and `LimitsIT` unchanged.
