# A crowd of slow searches timed out, and got no quick 429

**Found by** a test of limits under load.

**How it showed.** 300 clients each sent one search with a thousand wildcards, which takes 2 s, to a node with four cores. After 30 s, 234 got a 503.

**Cause.** A queue always takes 64 routed searches for each thread, whatever they cost. And its estimate of the wait remembers half a second, in which a queue of slow searches may not move at all.

**A first fix, undone.** 8b92182e measured a queue's pace over many seconds, and gave a 429 to a search that had waited 3 s and would not start within 30 s. In the same run 230 got one, 54 were answered where 56 had been, and 16 still timed out. We undid it, since it also refused searches with a longer timeout, and a few ordinary ones within 20 s. Without it, the simulation refuses none in that time, and 153 in two minutes. That is worse than a late 503 for the crowd.

**What failed.** With 22 s in place of 30 none timed out, but that refused a few ordinary searches in the scheduler's test. One that costs a little more than most can be set aside with the slow ones, and then waits as long as they do. That was so before, and is still open: setting jobs aside later either kept too many under way, or held up the quick ones. Refusing without the wait of 3 s let clients that retry at once crowd out quick searches.

**Since then.** A later fix refused only very long queues. [The next](slow-crowd-gets-no-answers.md) ended the fault.
