# A bulk of slow scripts held its shard

**Found by** an independent test of stress.

**How it showed.** Each of 100 updates emptied a list of 400,000 through its iterator. The shard took no other write until all had run, for up to 5 s each.

**Cause.** A batch's scripts were bounded only by their steps. The clock that catches misjudged steps began again for each document. Compiling a script and parsing its `params` were not counted at all.

**Fix.** `BusyTime` measures how long any of a batch's scripts has been running, with that work. After 3 s the remaining items get the same 429 as for too many steps, and jobs send them again by themselves. Scripts that have begun keep their own 5 s. A gap between two readings counts for at most 1 s, so one pause of the process refuses nothing.

An iterator's removal still pays 16 steps. Its true price would refuse lists of 20,000, which work today.

**Cost.** Two short locks for each scripted write, and a reading of the clock each 1,024 steps. On a starved machine a bulk of scripts may get 429 sooner.

**Test.** `ScriptAccountTest`.
