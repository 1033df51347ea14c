# A refusal of a search could be garbled

**Found by** an independent test of the limit for views.

**How it showed.** A 429 said "node-1 is scrolls and points in time keep...".

**Cause.** A gatherer put "is" before the reason of every 429, as if each began with "too busy" or "out of memory".

**Fix.** It puts "refused:" there, which suits any reason.

**Cost.** None.

**Test.** `FanOutTest.overloadIsA429AndIsNotMultiplied`.
