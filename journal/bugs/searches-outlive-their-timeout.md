# Many kinds of search went on for seconds after they were cancelled

**Found by** a test that makes each kind of query at its limits, and times the thread between checks. An independent test had shown it for shapes.

**How it showed.** On 40,000 documents, 42 of 286 such searches ran for over a second without a check, and the worst for 6.5 s. Nothing could pause or stop them meanwhile, and the time grew with the shard.

**Causes.**

- Lucene was not asked to check in a segment of under 100,000 documents. In a larger one its strides grew without limit.
- A polygon on a `geo_point` is tested 4,096 times while its query is prepared, and then against each point near an edge.
- Opening a thousand clauses, confirming a window of candidates, and an aggregation's loop over a batch had no checks.
- Threads that helped to count did not report to the request. A delete by query checked only as it found matches.

**Fix.** Every job of the search threads, and every helper, reports to `RequestWork`, which code reaches without being handed anything. That replaces the `checkCancelled` that 34 files passed on. Lucene scores in `Strides`, which the clock and the number of clauses keep short. A polygon checks in at each question, and a long list of numbers as its points are read.

**What we did not build.** A filter over every segment's points. A polygon takes most of its time before any point is read, and the filter would have cost each range.

**Cost.** A check reads a scoped value, where it read a field. Lucene's scorers are entered a few more times in a small segment, and fewer in a large one.

**Left.** A polygon that `within` or `contains` asks of a `geo_shape` field is cut into triangles in one call, which took 1.5 s for 10,000 points.

**Test.** `CheckingInTest`, which also fails for a kind of query that has no case.
