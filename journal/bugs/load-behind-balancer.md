# Behind a balancer, a try that `load` had given up can still overwrite a later line

**Not fixed.**

**Found by** reading the fix for [a try in doubt](load-try-in-doubt.md).

**How it showed.** A balancer passed a bulk to a paused node and closed the client's connection. `load` waited its 35 s and exited with 0. The node
then woke and applied the bulk, over the later line.

**Cause.** After a broken connection `load` asks the same address for a sign of life, and the balancer lets a healthy node answer.

**What was considered.**

- An unconditional write cannot be fenced afterwards, and a condition on each line needs a read for every write.
- A deadline in the request has to be in the receiving node's clock, and the command does not know which node that will be. It would rest on the nodes' clocks agreeing, which nothing else does.
- Failing every load that meets a broken connection would end those that a killed node leaves unharmed.

**What helps.** Give `--url` the nodes themselves, or use `--version-field`, with which the old try is refused.

**Test.** `known-issues/load-behind-balancer.py`, which is expected to fail.
