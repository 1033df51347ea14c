# A reopened copy served a checkpoint from before a refresh

**Found by** [a search of new seeds](../new-seeds.md), in one of about 9,000 schedules of `SimulationTest`. It was not shown on real processes.

**How it showed.** A primary was paused for 7 s with a head's write under way, and was replaced. On waking it closed its copy over a damaged file, and told its successor's refreshes that it had nothing to wait for. It then opened the copy again, and served its own last checkpoint, which lacked those writes.

**Cause.** A copy that lets a refresh pass remembers to serve nothing older, but that memory went with the copy. The late reply to the head's write gave the new copy a proof from before it existed. Any read of a head that is under way when a copy opens could do the same.

**Fix.** A proof counts only if its request was sent since the copy was opened.

**Cost.** A new copy may need one more read of the head before it serves.

**Test.** `ProofsTest.aReadFromBeforeTheCopyWasOpenedProvesNothing`, and the seed in `SimulationTest`.
