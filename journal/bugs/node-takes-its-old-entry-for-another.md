# A node that returned at a new address took its old entry for a running node

**Found by** an independent test of upgrades, in which it stopped 2 of 15 upgrades from 0.3.0.

**How it showed.** After a full stop, the nodes started at other addresses. One became controller, and another exited with "a running node is already named".

**Cause.** A process gave way if its name's entry had been alive for 6 s when any controller next showed a sign of work. A first controller needs 6 s to take office, and its bid copies the old entries as alive. So its first sign condemned whoever read the roll before the verdicts were stored.

**Fix.** A controller's answer to a join now says whether a process of that name answers its probes, and only that makes the newcomer exit. A namesake that is itself the controller is still known by its work. We first meant to start the 6 s again with each epoch. That leaves a paused controller, and a pair of nodes that give each other 10 s.

**Cost.** Two flags in an answer that was empty. Release 0.4.0 ignores them, so they need no feature level. Under a controller of 0.4.0, a true namesake waits unready and does not exit.

**Test.** `SignsOfLifeTest.nodesThatAllReturnAtNewAddressesServeAgain`, which failed on 7 of 10 seeds.
