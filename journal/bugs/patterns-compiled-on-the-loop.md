# The patterns of aggregations were compiled on the event loop

**Found by** crowds of requests at each documented limit, on a heap of 512 MB.

**How it showed.** While 64 clients each sent 50 `terms` aggregations with an `include` pattern, `GET /` took 14 s.

**Cause.** A body of under 16 KiB is parsed on the loop, and parsing compiles these patterns.

**Fix.** A body that has one goes to a worker, as a long one does. So does one with a small letter written as a JSON escape, which could hide the option's name. The first fix missed those.

**Cost.** One scan of each short body that is not a write's.

**Test.** `SurveysTest.shortRequestsForMuchWorkLeaveTheEventLoop`.
