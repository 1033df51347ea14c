# A lost last slot went unnoticed if its witnesses were restarting

**Found by** an independent test of the core, in four runs of seven on real processes.

**How it showed.** The store lost a log's last slot, and the writer and both witnesses were killed. One was back with its disk after 5 s. The successor had already sealed the log at the lost slot, and served without its write.

**Cause.** A takeover asked again only after silence. A refused connection counted as an answer of no slots, and the writer's own node was never awaited.

**Fix.** The two rounds of questions, with their rules about who is alive, became one (`WitnessInquiry`). It calls every possible witness each 250 ms, and ends when one answer is exact, all have answered, or 8 s are over. An answer is exact if the witness is reliable and has not restarted.

Retrying refusals alone would have made ordinary failovers slow. A witness used to disown its knowledge once it had gone 4 s without word from a controller, so a failover after a slow election would have waited 8 s for the dead writer. That doubt dated from before receipts. A head now names each witness that has missed a note, so the doubt is gone, and with it each node's count of how long it has been present.

**What the simulator then showed.** A writer that is cut off together with one witness writes a head that relies on just that one, and its takeover waits 8 s. That was so before, and the test of a writer cut off with the controller had passed by its seed: with other draws it took 10.9 s, against a target of 4. The controller is now passed over as a witness. We first only made it the last of its zone, which left one seed of a seven-node partition with both witnesses on the far side. Any other witness that is cut off with its writer still costs the 8 s.

**Cost.** If no witness has survived without a restart, a failover waits up to 8 s for each of six nodes that is down, where a closed port used to end the wait. A restart of every node waits for nothing once they are back.

**Test.** `WitnessesTest.aWitnessThatRestartsInTimeIsHeard`, which is simulated and so does not depend on how fast a process starts.
