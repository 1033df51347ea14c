# Real machines, with no coordinator

## The questions

Release 0.2.0 had misses on [48 and 300 machines](three-hundred-machines.md) that [one machine has never shown](load-on-one-machine.md). Since then the coordinator has gone, nodes [arrive warm](arriving-warm.md), and searches [avoid slow nodes](slow-nodes.md).
On one machine a zone's return and the slow nodes now meet their targets, but they hardly missed them there before. So only machines can say:

1. Do requests still wait 10 s as a zone returns, and are a tenth of whole-catalog searches still lost with it?
2. How soon do writes resume after a real cut, a loss of power and a lost zone, now that the bucket elects the controller? They took 3 to 9.4 s.
3. Does an election flap, or a promise break, on hosts that steal processor time?

48 machines showed the zone's faults, so they are enough for these.
