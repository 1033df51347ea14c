# A controller that was cut off went on giving orders

When a writer and the controller were cut off together, writes resumed after 11.2 s and not 3 s, in 2 of 12 seeds of the simulator. `ElectionTest` met it once a change elsewhere had shifted its random stream.

The majority elects a successor after about 2.7 s. The old controller reads the roll only every 4 s, so it did not know. It ordered the shards to the nodes on its side, or gave them back to its writer when that found its head sealed. The next takeover then waited 8 s for witnesses behind the partition. No promise was at risk.

A controller for which most live members are silent now sends no layout. Its verdicts on them are written to the roll, which either stores them or shows that it is deposed. If the roll takes no write for 3 s, nobody else was elected either, and it goes on. All 12 seeds now take under 3.3 s.
