# An entrance whose clients' connections were all taken refused nothing

**Found by** a run on 32 machines.

**How it showed.** At three times capacity, routed searches had a p99 of 3.6 s, of which 2.3 s was the wait for a connection. Five nodes refused 60 to 180 searches a second where the others refused about 600, and had most of the slow ones.

**Cause.** Lenience fell in a surge, or while an entrance was refusing. A node whose 256 connections were full saw no surge, and the other entrances held the queues below the level at which it would have begun to refuse. So it let everything in, and stayed full. That cause is by reading, from those counts.

**Fix.** Lenience falls whenever wide searches wait over 200 ms, as it already did in an outage. All entrances hear the same waits, so they fall together.

**Cost.** A client that keeps so many wide searches open that they wait 200 to 400 ms for seconds on end now gets 429s, where it only waited.

**Test.** `AdmissionTest.aQueueThatStandsIsShortenedThoughThisEntranceSeesNoSurge`.
