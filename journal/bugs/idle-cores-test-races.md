# A test of idle cores failed now and then

**Found by** a full run of the tests, in one run of three.

**How it showed.** The test, now a case of `SearchThreadsTest`, was lent a fourth thread where three are the most.

**Cause.** A race in the test, by reading. A lent thread leaves when anything is queued, and the next one is queued for an instant. So an earlier one had left, and there was room.

**Fix.** The test keeps each thread inside its first step until all are lent. It asserts what it did before.
