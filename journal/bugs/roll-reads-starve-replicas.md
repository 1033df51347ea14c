# With no controller, reads of the roll starved the replicas under a low cap

**Found by** an independent test of [the roll's three keys](roll-has-one-key.md), which caused it.

**How it showed.** Under a cap of 6 requests a second, three nodes with no controller refused about 40% of their searches. 0.2.0 refused none.

**Cause.** Each node read the roll every second, as urgently as its proofs. That had become two requests, and three once one was refused for 250 ms.

**Fix.** A node that the store has refused lately reads it every 2 s, which is half the time that a reading keeps its name. Under refusals the third key is asked only after a second.

**Cost.** With no controller and a store that refuses requests, a change to the catalog can take half a second longer to be acknowledged.

**Test.** `ElectionTest.anElectionEndsUnderAThirdOfTheRequestsThatTheNodesNeed`.
