# After a partition that refuses connections, writes waited twice for witnesses

Five nodes were parted into three and two, with the controller among the two. In 3 of 20 seeds of the simulator, the three took writes only after 17.5 s. `SignsOfLifeTest` met it once a change elsewhere had shifted its random stream.

A refused connection counts as a death, so the controller rightly moved the shards to its side. The three elected another after 1.1 s, which sealed the new writer. That writer's witnesses were all behind the partition, so the takeover waited its 8 s for them. Two faults made it wait twice:

- The old controller read the roll only every 4 s. Until then it gave the shard back to the sealed writer's node, which needs no wait, being its own witness. It now reads the roll every 250 ms after it has counted half the nodes out.
- The waiting takeover did not notice that, and lost its claim at the end of the 8 s. It now gives up when its copy hears of a later term.

The second change alone made it worse for most seeds. Takeovers on the old controller's side were freed too, and sealed the other side's writer once a second until that controller left.

With both, 53 of 60 seeds take under 3.3 s. The other seven take 9.7 to 11.1 s, which is the one wait that guards against a lost log.
