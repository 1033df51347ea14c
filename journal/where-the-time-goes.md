# Where the time goes on 300 machines

## The question

No run has sent more than 400 whole-catalog searches a second to a full cluster, and the target is 8,000. Each one reaches 75 groups.
One machine can show what a shard's search costs. It cannot show what 75 calls cost over a network, how long the last of them takes, or what breaks first as their rate rises.

So: with all 300 nodes, 400 shards, 25,000 updates and 80,000 searches a second, how is the time of an update and of a search divided, how far is each from its limit, and what gives way between 400 and 8,000 whole-catalog searches?
The fan-out is the subject, so fewer nodes would not answer it.
